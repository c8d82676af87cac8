//! What Word's styles say of a paragraph's number, and of whether and how its letters are seen.

use std::collections::HashMap;

use super::numbering::Membership;
use super::{is_on, is_spare};
use crate::package::{Element, Package, Step, Then};
use crate::prose::Look;
use crate::signs::SignFont;

/// A file can base a style on itself.
const MOST_ANCESTORS: usize = 20;
const WHITE: u32 = 0xff_ffff;

/// What a run or a style says of its letters, as far as it says anything.
#[derive(Clone, Copy, Default)]
pub struct Traits {
    pub hidden: Option<bool>,
    struck: Option<bool>,
    struck_twice: Option<bool>,
    raised: Option<bool>,
    lifted: Option<bool>,
    font: Option<Option<SignFont>>,
    /// Each is `Some(None)` if it is switched off or left to Word.
    ink: Option<Option<u32>>,
    shade: Option<Option<u32>>,
    is_marker_black: Option<Option<bool>>,
}

#[derive(Default)]
struct Style {
    based_on: Option<String>,
    traits: Traits,
    /// Only the shading of its whole paragraph or table.
    ground: Traits,
    membership: Membership,
}

#[derive(Default)]
pub struct Styles {
    /// The document's defaults have the empty id.
    by_id: HashMap<String, Style>,
    /// That of a paragraph which names none.
    pub usual: Option<String>,
}

impl Traits {
    pub fn note(&mut self, name: &str, element: &Element) {
        let colour = |key| Some(u32::from_str_radix(&element.text(key), 16).ok());
        match name {
            "vanish" => self.hidden = Some(is_on(element)),
            "strike" => self.struck = Some(is_on(element)),
            "dstrike" => self.struck_twice = Some(is_on(element)),
            "vertAlign" => self.raised = Some(element.text("val") == "superscript"),
            "position" => {
                self.lifted = Some(element.number("val").is_some_and(|halves| Look::lifts(f64::from(halves) / 2.0)))
            }
            "rFonts" if element.get("asciiTheme").is_some() => self.font = Some(None),
            "rFonts" => self.font = element.get("ascii").map(|name| SignFont::named(&name)),
            "color" => self.ink = colour("val"),
            "shd" if element.text("val") == "nil" => self.shade = Some(None),
            "shd" => self.shade = colour(if element.text("val") == "solid" { "color" } else { "fill" }),
            "highlight" => {
                self.is_marker_black = Some(element.get("val").filter(|it| it != "none").map(|it| it == "black"))
            }
            _ => {}
        }
    }

    fn or(self, other: Self) -> Self {
        Self {
            hidden: self.hidden.or(other.hidden),
            struck: self.struck.or(other.struck),
            struck_twice: self.struck_twice.or(other.struck_twice),
            raised: self.raised.or(other.raised),
            lifted: self.lifted.or(other.lifted),
            font: self.font.or(other.font),
            ink: self.ink.or(other.ink),
            shade: self.shade.or(other.shade),
            is_marker_black: self.is_marker_black.or(other.is_marker_black),
        }
    }

    fn is_blacked_out(self) -> bool {
        match (self.is_marker_black.flatten(), self.ink.flatten()) {
            (Some(is_black), ink) => is_black && ink.unwrap_or(0) == 0,
            (None, ink) => ink.is_some() && ink == self.shade.flatten(),
        }
    }
}

impl Styles {
    pub fn read(&mut self, package: &mut Package, part: &str) -> Option<()> {
        let (mut id, mut is_of_letters) = (String::new(), false);
        package.walk(part, |step| {
            match step {
                Step::Open(name, _) if is_spare(name) || name == "tblStylePr" => return Then::Skip,
                Step::Open("style", style) => {
                    let Some(own) = style.get("styleId") else { return Then::Skip };
                    id = own;
                    if style.text("type") == "paragraph" && style.flag("default") == Some(true) {
                        self.usual = Some(id.clone());
                    }
                }
                Step::Close("style") => id.clear(),
                Step::Open("rPr", _) => is_of_letters = true,
                Step::Close("rPr") => is_of_letters = false,
                Step::Open("shd", shading) if !is_of_letters => {
                    self.by_id.entry(id.clone()).or_default().ground.note("shd", &shading);
                }
                Step::Open(name, element) => {
                    let style = self.by_id.entry(id.clone()).or_default();
                    if name == "basedOn" {
                        style.based_on = element.get("val");
                    }
                    style.traits.note(name, &element);
                    style.membership.note(name, &element);
                }
                _ => {}
            }
            Then::Enter
        })
    }

    /// Of letters with traits of their own, and the styles of their run, their paragraph and their table. `grounds` are the
    /// shadings that the paragraph and the cell have themselves.
    pub fn look(&self, own: Traits, styles: [Option<&str>; 3], [paragraph, cell]: [Traits; 2]) -> Look {
        let inherited = styles.into_iter().chain([Some("")]).flat_map(|id| self.ancestry(id));
        let all = inherited.fold(own, |all, (_, style)| all.or(style.traits));
        let ground = |own: Traits, style| self.ancestry(style).fold(own, |all, (_, style)| all.or(style.ground)).shade;
        // A table's first row may have a dark one of its own, under white letters.
        let of_table = ground(cell, styles[2]).filter(|&shade| shade != Some(WHITE));
        let all = Traits { shade: all.shade.or(ground(paragraph, styles[1])).or(of_table), ..all };
        Look {
            is_hidden: all.hidden == Some(true) || all.is_blacked_out(),
            may_be_hidden: false,
            is_struck: all.struck == Some(true) || all.struck_twice == Some(true),
            is_raised: all.raised == Some(true),
            is_lifted: all.lifted == Some(true),
            font: all.font.flatten(),
        }
    }

    /// What a style says of lists, and then those that it is based on, each after its id.
    pub fn memberships(&self, id: Option<&str>) -> impl Iterator<Item = (&str, Membership)> + Clone {
        self.ancestry(id).map(|(id, style)| (&**id, style.membership))
    }

    fn ancestry<'a>(&'a self, id: Option<&str>) -> impl Iterator<Item = (&'a String, &'a Style)> + Clone + use<'a> {
        let first = id.and_then(|id| self.by_id.get_key_value(id));
        std::iter::successors(first, |(_, style)| self.by_id.get_key_value(style.based_on.as_ref()?))
            .take(MOST_ANCESTORS)
    }
}
