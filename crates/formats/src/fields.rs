//! Fields whose files keep no text for them: a form's boxes and choices, and a few that Word works out as it draws.

use crate::prose::Prose;
use crate::signs;

#[derive(Default)]
pub struct Field {
    /// Such as `SYMBOL 167 \f "Wingdings"`.
    pub code: String,
    pub is_check_box: bool,
    pub entries: Vec<String>,
    /// The place of an entry, or 1 for a tick.
    pub chosen: Option<u32>,
    pub default: Option<u32>,
    /// Whether the file has the text that it shows.
    pub has_result: bool,
}

impl Field {
    pub fn write(&self, prose: &mut Prose) {
        let (name, rest) = first_word(&self.code);
        let chosen = self.chosen.or(self.default).unwrap_or(0);
        match &*name.to_ascii_uppercase() {
            _ if self.has_result => {}
            name if self.is_check_box || name == "FORMCHECKBOX" => prose.plain_words(signs::check_box(chosen != 0)),
            _ if !self.entries.is_empty() => match self.entries.get(chosen as usize) {
                Some(entry) => prose.plain_words(entry),
                None => prose.unread("choice"),
            },
            "SYMBOL" => {
                let code = first_word(rest).0;
                let code = code.strip_prefix("0x").map_or(code.parse(), |digits| u32::from_str_radix(digits, 16));
                let font = rest.split_once("\\f").and_then(|(_, font)| font.split('\\').next()).unwrap_or_default();
                match font.trim().trim_matches('"') {
                    "" => prose.words(&signs::picked("", code.ok())),
                    font => prose.plain_words(&signs::picked(font, code.ok())),
                }
            }
            "MACROBUTTON" | "GOTOBUTTON" => prose.words(first_word(rest).1),
            "AUTONUM" | "AUTONUMLGL" | "AUTONUMOUT" | "LISTNUM" => prose.unread("number"),
            "EQ" => prose.unread("formula"),
            _ => {}
        }
    }
}

fn first_word(text: &str) -> (&str, &str) {
    text.trim().split_once(' ').unwrap_or((text.trim(), ""))
}
