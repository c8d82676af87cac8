//! Writes Word's formulas on one line, so that a third is `1/3` and not `13`.

use super::is_spare;
use crate::package::{Step, Then};

/// Deeper elements are left out, since each level copies the text of those within it.
const MOST_DEPTH: usize = 100;

/// The elements of a formula that are open.
#[derive(Default)]
pub struct Formula(Vec<Node>);

#[derive(Default)]
struct Node {
    /// The name and the text of each element within it.
    parts: Vec<(String, String)>,
    /// The signs that its properties name, such as its brackets.
    signs: Vec<(String, String)>,
}

impl Formula {
    pub fn is_open(&self) -> bool {
        !self.0.is_empty()
    }

    /// Also returns its text, once its outermost element is closed.
    pub fn take(&mut self, step: Step) -> (Then, Option<String>) {
        match (step, &mut self.0[..]) {
            (Step::Open(name, _), _) if is_spare(name) || matches!(name, "del" | "moveFrom" | "rPr" | "ctrlPr") => {
                return (Then::Skip, None);
            }
            (Step::Open(name @ ("chr" | "begChr" | "endChr" | "sepChr"), given), [.., owner, _]) => {
                owner.signs.push((name.into(), given.text("val")));
                return (Then::Skip, None);
            }
            (Step::Open(..), open) if open.len() >= MOST_DEPTH => {
                open[0].parts.push((String::new(), char::REPLACEMENT_CHARACTER.into()));
                return (Then::Skip, None);
            }
            (Step::Open(..), _) => self.0.push(Node::default()),
            (Step::Text(text), [.., open]) => open.parts.push(("text".into(), text.into())),
            (Step::Text(_), []) => {}
            (Step::Close(name), _) => {
                let text = self.0.pop().unwrap_or_default().written(name);
                let Some(outer) = self.0.last_mut() else { return (Then::Enter, Some(text)) };
                outer.parts.push((name.into(), text));
            }
        }
        (Then::Enter, None)
    }
}

impl Node {
    fn written(&self, name: &str) -> String {
        let sign =
            |name: &str, usual| self.signs.iter().find(|(own, _)| own == name).map_or(usual, |(_, sign)| &**sign);
        let joined = |name: &str, joint: &str| {
            Vec::from_iter(self.parts.iter().filter(|(own, _)| own == name).map(|(_, text)| text.trim())).join(joint)
        };
        let term = |before: &str, name: &str| match joined(name, "") {
            text if text.is_empty() => text,
            text if text.chars().all(|one| one.is_alphanumeric() || ".,".contains(one)) => format!("{before}{text}"),
            text => format!("{before}({text})"),
        };
        let (base, scripts) = (|| joined("e", ""), || term("_", "sub") + &term("^", "sup"));
        match name {
            "t" => self.parts.iter().map(|(_, text)| &**text).collect(),
            // The space keeps it from a whole number before it.
            "f" => term(" ", "num") + &term("/", "den"),
            "sSub" | "sSup" | "sSubSup" => base() + &scripts(),
            "sPre" => format!("{} {}", scripts(), base()),
            "rad" => term(" ", "deg") + &term("√", "e"),
            "nary" => format!("{}{} {}", sign("chr", "∫"), scripts(), base()),
            "d" => [sign("begChr", "("), &joined("e", sign("sepChr", "|")), sign("endChr", ")")].concat(),
            "func" => format!("{} {}", joined("fName", ""), base()),
            "limLow" => base() + &term("_", "lim"),
            "limUpp" => base() + &term("^", "lim"),
            "mr" => joined("e", ", "),
            "m" => joined("mr", "; "),
            "eqArr" => joined("e", "; "),
            _ => {
                let (mut all, mut last) = (String::new(), "");
                for (own, text) in self.parts.iter().filter(|(own, text)| own != "text" && !text.is_empty()) {
                    let would_join = all.ends_with(char::is_alphanumeric) && text.starts_with(char::is_alphanumeric);
                    all.extend([if would_join && last != "r" { " " } else { "" }, text]);
                    last = own;
                }
                all
            }
        }
    }
}
