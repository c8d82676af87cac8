use super::*;

const TEXTS: [&str; 4] =
    ["He said, \"Peña\",\nand left.", "C:\\cases\\", "\\\"\",\r\n9,\"not a row\"\n", "Only \\\\ these"];

fn records(input: impl Read, quoting: Option<Quoting>) -> Result<Vec<Found<Record>>, StreamError> {
    let [names, texts] = [Layout::NAMES, Layout::TEXTS].map(|all| all.split(',').map(Into::into).collect());
    Ok(Records::new(input, Layout::new(names, texts), quoting)?.collect::<io::Result<_>>()?)
}

/// Each record as `name=text`, and each bad one as its lines.
fn read(input: impl AsRef<[u8]>) -> Vec<String> {
    let show = |(lines, record): Found<Record>| record.map_or(lines.to_string(), |it| it.name + "=" + &it.text);
    records(input.as_ref(), None).unwrap().into_iter().map(show).collect()
}

fn table(texts: &[&str], quoting: Quoting) -> String {
    let escaped = |text: &str| match quoting {
        Quoting::Doubled => text.replace('"', "\"\""),
        Quoting::Backslash => text.replace('\\', "\\\\").replace('"', "\\\""),
    };
    let rows = texts.iter().enumerate().map(|(id, text)| format!("\"{id}\",,\"\",\"{}\",\"f\"\n", escaped(text)));
    rows.fold("id,sha1,plain_text,html,extracted_by_ocr\n".into(), |table, row| table + &row)
}

fn numbered(texts: &[&str]) -> Vec<String> {
    texts.iter().enumerate().map(|(id, text)| format!("{id}={text}")).collect()
}

#[test]
fn texts_come_out_whole_in_either_quoting_and_from_json_however_the_reads_cut_them() {
    let long = "A long opinion. ".repeat(40);
    let texts = Vec::from_iter(TEXTS.into_iter().rev().chain([&*long]).cycle().take(35_000));
    let object = |(id, text)| serde_json::json!({ "id": id, "plain_text": text }).to_string() + "\n";
    let lines = texts.iter().enumerate().map(object).collect();
    for input in [table(&texts, Quoting::Doubled), table(&texts, Quoting::Backslash), lines] {
        assert!(input.len() > 5 << 20 && read(input) == numbered(&texts));
    }
}

#[test]
fn backslashes_that_could_mean_two_things_are_not_guessed_at() {
    let input = table(&["a \\ b"], Quoting::Backslash);
    let text = |quoting| records(input.as_bytes(), quoting).unwrap().remove(0).1.map(|record| record.text);
    assert!(matches!(text(None), Err(RecordError::Quoting)));
    assert_eq!([Quoting::Backslash, Quoting::Doubled].map(|it| text(Some(it)).unwrap()), ["a \\ b", "a \\\\ b"]);
}

#[test]
fn a_bad_row_is_told_by_its_lines_and_takes_no_other_with_it() {
    let input = "name,text\r\na,\"never closed\r\nAsh, J.\r\nb,\"two\r\nlines\"\r\nc,\r\n,x\r\nd,x,y\r\ne,x\r\nf,\"cut";
    assert_eq!(read(input), ["lines 2 to 3", "b=two\r\nlines", "line 6", "line 7", "line 8", "e=x", "line 10"]);
    let input = "{\"name\":\"a\",\"text\":\"cut\n{\"name\":\"b\",\"text\":\"x\"}\n7\n{\"name\":\"c\"\n{\"id\":4,\"body\":\"y\"}";
    assert_eq!(read(input), ["line 1", "b=x", "line 3", "line 4", "4=y"]);
}

#[test]
fn a_stream_is_read_as_people_save_it() {
    let clean = "name,text,title,date\na,Muñoz won.,Muñoz v. Ash,2012-03-21\nb,Lost.,,2012-04-05\n";
    let typed = "Cases\r\n\r\nName; Text ;Case Name;Date Filed;\r\na; \"Muñoz won.\";Muñoz v. Ash;21.3.2012;\r\n;;;;\r\n\
        b;Lost.;n/a;5.4.2012";
    let array = r#"[ {"name": "a", "text": "Muñoz won.", "title": "Muñoz v. Ash",
        "date": "March 21, 2012"}, {"name": "b", "text": "Lost.", "title": null, "date": "2012-04-05"} ]"#;
    let utf16 = format!("\u{feff}{typed}").encode_utf16().flat_map(u16::to_le_bytes).collect();
    let windows = typed.chars().map(|c| c as u8).collect();
    let all = |input: &[u8]| Vec::from_iter(records(input, None).unwrap().into_iter().map(|it| it.1.unwrap()));
    let expected = all(clean.as_bytes());
    assert_eq!(expected[0].details.view().title(), Some("Muñoz v. Ash"));
    for input in [Vec::from(typed), format!("\u{feff}{array}").into(), utf16, windows] {
        assert_eq!(all(&input), expected);
    }
}

#[test]
fn a_stream_of_something_else_is_refused_from_its_start_and_one_that_fails_is_no_end() {
    assert!(matches!(records(io::repeat(1), None), Err(StreamError::NoText)));
    assert!(matches!(records(&b"name,title\na,b\n"[..], None), Err(StreamError::NoHeading(..))));
    let folder = std::fs::File::open(".").unwrap();
    let input = b"name,text\n".chain(io::repeat(b'\n').take(5 << 20)).chain(folder);
    assert!(matches!(records(input, None), Err(StreamError::Io(_))));
}

#[test]
fn wherever_a_pipe_breaks_off_no_text_comes_out_cut_short() {
    let whole = "id,plain_text\n1,Affirmed.\n2,\"Reversed \"\"in part\"\".\"\n3,Not affirmed.\n";
    let texts = |end: usize, is_piped| {
        let layout = Layout::new(vec!["id".into()], vec!["plain_text".into()]);
        let records = Records::new(&whole.as_bytes()[..end], layout, None).unwrap().piped(is_piped);
        Vec::from_iter(records.filter_map(|found| Some(found.unwrap().1.ok()?.text)))
    };
    let all = texts(whole.len(), true);
    assert_eq!(all, ["Affirmed.", "Reversed \"in part\".", "Not affirmed."]);
    for end in whole.find('1').unwrap()..whole.len() {
        assert!(all.starts_with(&texts(end, true)), "{:?}", &whole[..end]);
    }
    assert_eq!(texts(whole.len() - 1, false), all);
}
