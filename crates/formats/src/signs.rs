//! Fonts that have signs in the places of letters. A file keeps only the place, so that `R` may be a ticked box.

const UNKNOWN: char = char::REPLACEMENT_CHARACTER;
/// Word also gives a sign of one of these by its place.
const FONTS_OF_LETTERS: &str = "arial book calibri cambria century courier garamond georgia helvetica times verdana";

/// The signs from 0x20, and those from 0xa0.
#[derive(Clone, Copy)]
pub struct SignFont(&'static [&'static str; 2]);

const SYMBOL: SignFont = SignFont(&[
    " !∀#∃%&∋()*+,−./0123456789:;<=>?≅ΑΒΧΔΕΦΓΗΙϑΚΛΜΝΟΠΘΡΣΤΥςΩΞΨΖ[∴]⊥_‾αβχδεφγηιϕκλμνοπθρστυϖωξψζ{|}∼",
    "€ϒ′≤⁄∞ƒ♣♦♥♠↔←↑→↓°±″≥×∝∂•÷≠≡≈…⏐⎯↵ℵℑℜ℘⊗⊕∅∩∪⊃⊇⊄⊂⊆∈∉∠∇®©™∏√⋅¬∧∨⇔⇐⇑⇒⇓◊⟨®©™∑⎛⎜⎝⎡⎢⎣⎧⎨⎩⎪�⟩∫⌠⎮⌡⎞⎟⎠⎤⎥⎦⎫⎬⎭",
]);
const WINGDINGS: SignFont = SignFont(&[
    " 🖉✂✁👓🕭🕮🕯☎✆✉🖃📪📫📬📭📁📂📄🗏🗐🗄⌛🖮🖰🖲🖳🖴🖫🖬✇✍🖎✌👌👍👎☜☞☝☟🖐☺😐☹💣☠🏳🏱✈☼💧❄🕆✞🕈✠✡☪☯ॐ☸♈♉\
     ♊♋♌♍♎♏♐♑♒♓&&●❍■☐☐☐☐⬧⧫◆❖⬥☒⮹⌘🏵🏶“”�⓪①②③④⑤⑥⑦⑧⑨⑩⓿❶❷❸❹❺❻❼❽❾❿🙢🙠🙡🙣🙞🙜🙝🙟·•",
    "▪○○○◉◎○▪☐🟂✦★✶✴✹✵⯐⌖⟡⌑⯑✪✰🕐🕑🕒🕓🕔🕕🕖🕗🕘🕙🕚🕛⮰⮱⮲⮳⮴⮵⮶⮷🙪🙫🙕🙔🙗🙖🙐🙑🙒🙓⌫⌦⮘➢⮙⮛⮈⮊⮉⮋←\
     →↑↓↖↗↙↘←→↑↓↖↗↙↘⇦⇨⇧⇩⬄⇳⬁⬀⬃⬂▭▫✗✓☒☒",
]);
const WINGDINGS_2: SignFont = SignFont(&[
    " ������☎✆�☐������������������������������������✗✓☒☑☒☒������������������������������������������������������������������•●○",
    "▪■■☐☐☐☐",
]);
const WEBDINGS: SignFont =
    SignFont(&[" ����������������������������������������������������������������✓�☐���■����������✗", ""]);
const DINGBATS: SignFont =
    SignFont(&[" ✁✂✃✄☎✆✇✈✉☛☞✌✍✎✏✐✑✒✓✔✕✖✗✘✙✚✛✜✝✞✟✠✡✢✣✤✥✦✧★✩✪✫✬✭✮✯✰✱✲✳✴✵✶✷✸✹✺✻✼✽✾✿❀❁❂❃❄❅❆❇❈❉❊❋●❍■☐☐☐☐▲▼◆❖◗❘❙❚❛❜❝❞", ""]);
/// Papers that began in WordPerfect have their quotation marks and section signs in it.
const TYPOGRAPHIC: SignFont = SignFont(&[" ●○■•*¶§¡¿«»£¥₧ƒªº½¼¢²ⁿ®©¤¾³‛’‘‟”“–—‹›○☐†‡™", ""]);

impl SignFont {
    /// `None` for a font of letters.
    pub fn named(name: &str) -> Option<Self> {
        let mut name = name.split(',').next()?.to_ascii_lowercase();
        name.retain(|letter| letter.is_ascii_alphanumeric());
        Some(match &*name {
            "symbol" | "symbolmt" => SYMBOL,
            "wingdings" => WINGDINGS,
            "wingdings2" => WINGDINGS_2,
            "webdings" => WEBDINGS,
            "zapfdingbats" | "itczapfdingbats" | "monotypesorts" => DINGBATS,
            "wptypographicsymbols" => TYPOGRAPHIC,
            "wingdings3" | "marlett" | "mtextra" => Self(&[" ", ""]),
            _ if name.starts_with("wp") => Self(&[" ", ""]),
            _ => return None,
        })
    }

    /// What it shows for a letter. That is U+FFFD if we do not know.
    pub fn sign(self, letter: char) -> char {
        let (signs, at) = match place(letter) {
            Some(place @ 0x20..0xa0) => (self.0[0], place - 0x20),
            Some(place @ 0xa0..) if letter != '\u{a0}' => (self.0[1], place - 0xa0),
            _ => return letter,
        };
        signs.chars().nth(at.into()).unwrap_or(UNKNOWN)
    }
}

fn place(letter: char) -> Option<u8> {
    matches!(letter, '\0'..='\u{ff}' | '\u{f000}'..='\u{f0ff}').then_some(letter as u8)
}

/// A sign that was picked from a font's table.
pub fn picked(font: &str, code: Option<u32>) -> String {
    let Some(letter) = code.and_then(char::from_u32) else { return UNKNOWN.into() };
    let has_letters = FONTS_OF_LETTERS.split(' ').any(|name| font.to_ascii_lowercase().starts_with(name));
    match (SignFont::named(font), place(letter)) {
        (Some(font), _) => font.sign(letter).into(),
        (None, None) => letter.into(),
        (None, Some(place)) if has_letters || font.is_empty() => encoding_rs::WINDOWS_1252.decode(&[place]).0.into(),
        (None, Some(_)) => UNKNOWN.into(),
    }
}

pub fn check_box(is_ticked: bool) -> &'static str {
    if is_ticked { "☒" } else { "☐" }
}

/// Whether it is one emoji or a few, with what joins and varies them.
pub fn is_emoji(text: &str) -> bool {
    let is_picture = |sign| matches!(sign, '\u{2600}'..='\u{27bf}' | '\u{2b50}' | '\u{1f000}'..='\u{1faff}');
    text.contains(is_picture) && text.chars().all(|sign| is_picture(sign) || "\u{200d}\u{fe0f}".contains(sign))
}
