//! XML of any other kind, such as the opinions that archives publish.

use crate::html::is_one_of;
use crate::package::{self, Step, Then};
use crate::prose::{Gap, Prose};

/// In the single files of XML that Word and LibreOffice can save: their bodies, and what these do not show.
const OFFICE_PREFIXES: [&str; 2] = ["w", "office"];
const UNSEEN_IN_OFFICE: &str = "del moveFrom instrText tracked-changes";
const DATA: &str = "binData binary-data binaryData";

/// Whether it begins with XML's declaration, or with a tag and then closes one.
pub fn begins(start: &[u8]) -> bool {
    let name = start.iter().skip(1).take_while(|byte| byte.is_ascii_alphabetic()).count();
    let is_tag = start.starts_with(b"<") && name > 0 && matches!(start.get(name + 1), Some(b' ' | b'>'));
    start.starts_with(b"<?xml") || is_tag && start.windows(2).any(|pair| pair == b"</")
}

pub fn read(file: &[u8], prose: &mut Prose) -> Option<()> {
    let source = prose.decode(file, crate::html::declared_encoding(file).as_deref())?;
    // For each open element, whether it has words of its own. Then those within it are parts of its sentence.
    let (mut open, mut is_office) = (Vec::new(), false);
    // Those of the last element, for as long as nothing is in it.
    let mut values = String::new();
    package::walk(source.as_bytes(), |step| {
        let is_in_sentence = open.last() == Some(&true);
        match step {
            Step::Open(name, _) if is_one_of(DATA, name) || is_office && is_one_of(UNSEEN_IN_OFFICE, name) => {
                return Then::Skip;
            }
            Step::Open(name, element) => {
                is_office |= name == "body" && OFFICE_PREFIXES.iter().any(|prefix| element.has_prefix(prefix));
                let is_emphasis = is_one_of("b bold em emphasis i italic span strong u", name);
                prose.gap(if !is_in_sentence {
                    Gap::Paragraph
                } else if is_emphasis {
                    Gap::None
                } else {
                    Gap::Space
                });
                values = if is_in_sentence || is_office { String::new() } else { element.values().join(" ") };
                open.push(is_in_sentence);
            }
            Step::Close(_) => {
                prose.words(&std::mem::take(&mut values));
                open.pop();
            }
            Step::Text(text) => {
                values.clear();
                open.last_mut().into_iter().for_each(|has_words| *has_words |= !text.trim().is_empty());
                prose.words(text);
            }
        }
        Then::Enter
    })?;
    if is_office {
        prose.gap(Gap::Paragraph);
        prose.unread("formatting");
    }
    Some(())
}
