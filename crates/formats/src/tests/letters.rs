//! Words keep their letters, and are neither joined nor split.

use super::*;

#[test]
fn a_named_encoding_is_obeyed_and_another_is_guessed() {
    for file in [
        b"<meta charset=windows-1250><p>Ho\xf8\xe1k".into(),
        b"<meta http-equiv=Content-Type content='text/html; charset=iso-8859-2'>Ho\xf8\xe1k".into(),
        b"<?xml version='1.0' encoding='windows-1250'?><opinion><p>Ho\xf8&#225;k</p></opinion>".into(),
        "<meta charset=iso-8859-1>Hořák".into(),
        mail(
            b"Content-Type: text/plain; charset=windows-1250\nContent-Transfer-Encoding: quoted-printable\n\nHo=F8=E1k",
        ),
        mail(b"Content-Type: text/html\n\n<meta charset=windows-1250>Ho\xf8\xe1k"),
    ] {
        assert_eq!(line(file), "Hořák");
    }
    let bare = b"From: Gon\xe7alves <g@example.org>\nSubject: Pe\xf1a\nMessage-ID: <a>\n\nIb\xe1\xf1ez";
    assert_eq!(line(bare), "From: Gonçalves <g@example.org> Subject: Peña Ibáñez");
    let forwarded = mail([b"Content-Type: message/rfc822\n\n", &bare[..]].concat());
    assert_eq!(line(forwarded), format!("Attachment: {}", line(bare)));
}

#[test]
fn letters_that_come_out_garbled_are_marked() {
    assert_eq!(partial(b"<meta charset=utf-8>Pe\xc3\xb1a \xa9"), "Peña \u{fffd}");
    assert!(partial(b"<p>Jos\x8e Mu\x96oz").contains("[unread: some letters"));
}

#[test]
fn mail_is_read_however_it_was_saved() {
    for file in [format!("+OK 412 octets\r\n{MAIL}"), MAIL.replace("\r\n", "\r")] {
        assert_eq!(text(file), text(MAIL));
    }
    let flowed = mail("Content-Type: text/plain; format=flowed; delsp=yes\n\n> hypothe \n> cation  \n> clause\nYes");
    assert_eq!(text(flowed), "> hypothecation clause\nYes\n");
}

#[test]
fn formulas_raised_letters_and_dropped_capitals_read_as_they_look() {
    let [one, two, three] = ["1", "2", "3"].map(run);
    let fraction = format!("<oMath>{two}<f><num>{one}</num><den>{three}</den></f></oMath>");
    let power = format!("<oMath><sSup><e><d><e>{}</e></d></e><sup>{two}</sup></sSup></oMath>", run("1+r"));
    let capital = format!(r#"<p><pPr><framePr dropCap="drop"/></pPr>{}</p><p>{}</p>"#, run("W"), run("harf"));
    assert_eq!([fraction, power, capital].map(|body| line(docx(&body, ""))), ["2 1/3", "(1+r)^2", "Wharf"]);
    let raised = "<p>Acme<sup>TM</sup> M<sup>c</sup>Kay 2<sup>nd</sup> <sup>1</sup>42 U.S.C.";
    assert_eq!(line(raised), "Acme TM McKay 2nd ¹ 42 U.S.C.");
}

#[test]
fn what_is_raised_together_stays_raised_only_if_it_is_all_numbers() {
    for (written, read) in [
        ("$40.<sup>8-10</sup> So.<sup>11, 12</sup>", "$40.⁸⁻¹⁰ So.¹¹, ¹²"),
        ("7<sup>3/4</sup> or 2<sup>1</sup>/<sub>2</sub>", "7 3/4 or 2 1/2"),
        ("10<sup>-3</sup> m<sup>2</sup>/s<sup>2</sup>", "10⁻³ m²/s²"),
        ("void.<sup>See 347 U.S. 483 (1954).</sup>", "void. See 347 U.S. 483 (1954)."),
        ("in 1954<sup>347 U.S. 483</sup>", "in 1954 347 U.S. 483"),
    ] {
        assert_eq!(line(format!("<p>{written}")), read);
    }
}

#[test]
fn an_emoji_is_read_once_however_its_file_keeps_it() {
    let both = |kind: &str, new: &str, old: &str| {
        format!(
            r#"<AlternateContent><Choice Requires="{kind}">{new}</Choice><Fallback>{old}</Fallback></AlternateContent>"#
        )
    };
    let fonts = both("w16se", r#"<rFonts ascii="Segoe UI Emoji"/>"#, r#"<rFonts ascii="Segoe UI Emoji"/>"#);
    let sign = r#"<w16se:symEx w16se:font="Segoe UI Emoji" w16se:char="1F44D"/>"#;
    for emoji in [both("w16se", sign, "<t>👍</t>"), sign.into(), both("w99", "<w99:sign/>", "<t>👍</t>")] {
        assert_eq!(line(docx(&format!("<p>{}<r><rPr>{fonts}</rPr>{emoji}</r></p>", run("Agreed ")), "")), "Agreed 👍");
        assert_eq!(line(docx(&format!("<p><r><rPr><vanish/></rPr>{emoji}</r></p>"), "")), "");
    }
    assert_eq!(line("<p>Agreed <img src=a.png width=16 alt=👍><img src=logo.png alt=Logo>"), "Agreed 👍");
}
