//! Parts that are passed over say so in their places, and ornaments do not.

use super::*;

#[test]
fn a_large_picture_is_marked_and_a_seal_is_not() {
    let files = |inches: u32| {
        let (word, rtf, pixels) = (inches * 914_400, inches * 1440, inches * 96);
        [
            docx(&format!(r#"<p><r><t>See</t><extent cx="{word}" cy="{word}"/><blip embed="a"/></r></p>"#), ""),
            docx(
                &format!(
                    r#"<r><t>See</t><shape style="width:{inches}in;height:{inches}in"><imagedata id="a"/></shape></r>"#
                ),
                "",
            ),
            odt(
                "",
                &format!(r#"<p>See<frame width="{inches}in" height="{inches}in"><image/><title>x</title></frame></p>"#),
            ),
            format!(r"{{\rtf1 See{{\*\shppict{{\pict\picwgoal{rtf}\pichgoal{rtf} 00ff}}}}}}").into(),
            format!("<p>See<img src=a.png width={pixels}><img src=logo.png>").into(),
        ]
    };
    assert_eq!(files(1).map(line), ["See"; 5]);
    assert_eq!(files(6).map(partial), ["See [unread: picture]"; 5]);
}

#[test]
fn charts_diagrams_and_attached_pictures_are_marked() {
    assert_eq!(partial(docx("<r><chart/><t>and</t><relIds/></r>", "")), "[unread: chart] and [unread: diagram]");
    let picture =
        |how| mail(format!("Content-Type: image/png; name=fax\nContent-ID: <a>\nContent-Disposition: {how}\n\n\0"));
    assert_eq!(partial(picture("attachment")), "Attachment: fax [unread: attachment]");
    assert_eq!(line(picture("inline")), "");
}

#[test]
fn every_message_of_a_mailbox_is_read() {
    let message = format!("From a@example.org Tue Mar  5 10:00:00 2024\n{MAIL}\n");
    assert_eq!(line(message.repeat(3)), vec![line(MAIL); 3].join(" "));
}
