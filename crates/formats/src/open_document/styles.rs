//! What OpenDocument's styles say of whether and how letters are seen, and of the lists and pages that they are in.

use std::collections::HashMap;

use crate::package::{Element, Step};
use crate::prose::Look;
use crate::signs::SignFont;

/// A file can make a style its own parent.
const MOST_ANCESTORS: usize = 20;
const OF_STYLE: [&str; 3] = ["parent-style-name", "master-page-name", "list-style-name"];
const OF_LETTERS: [&str; 7] =
    ["display", "text-line-through-style", "text-position", "font-name", "font-family", "color", "background-color"];

#[derive(Default)]
pub struct Styles {
    by_name: HashMap<String, HashMap<&'static str, String>>,
    open: Option<String>,
    /// The family of each font, whose name may end in a number that only tells it from another.
    fonts: HashMap<String, String>,
}

impl Styles {
    pub fn note(&mut self, step: &Step) {
        let given = |element: &Element, key: &'static str| Some((key, element.get(key)?));
        match step {
            Step::Open("font-face", font) => self.fonts.extend(font.get("name").zip(font.get("font-family"))),
            Step::Open("style", style) => {
                let said = OF_STYLE.into_iter().filter_map(|key| given(style, key)).collect();
                self.by_name.insert(self.open.insert(style.text("name")).clone(), said);
            }
            Step::Close("style") => self.open = None,
            Step::Open("text-properties", letters) if let Some(open) = &self.open => {
                let said = OF_LETTERS.into_iter().filter_map(|key| given(letters, key));
                self.by_name.entry(open.clone()).or_default().extend(said);
            }
            _ => {}
        }
    }

    /// What a style says of something, or else the nearest of its ancestors.
    pub fn get(&self, style: &str, key: &str) -> Option<&str> {
        let ancestry = std::iter::successors(self.by_name.get(style), |it| self.by_name.get(it.get(OF_STYLE[0])?));
        ancestry.take(MOST_ANCESTORS).find_map(|style| style.get(key)).map(String::as_str)
    }

    pub fn look(&self, style: &str, outer: Look) -> Look {
        let get = |key| self.get(style, key);
        let is_raised = |place: &str| place.starts_with("super") || place.starts_with(|it| matches!(it, '1'..='9'));
        let font =
            get("font-name").map(|name| self.fonts.get(name).map_or(name, String::as_str)).or(get("font-family"));
        let is_blacked_out = get("color").is_some() && get("color") == get("background-color");
        Look {
            is_hidden: get("display").map_or(outer.is_hidden, |display| display == "none") || is_blacked_out,
            may_be_hidden: false,
            is_struck: get("text-line-through-style").map_or(outer.is_struck, |line| line != "none"),
            is_raised: get("text-position").map_or(outer.is_raised, is_raised),
            is_lifted: false,
            font: font.map_or(outer.font, SignFont::named),
        }
    }
}
