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
        Quoting::None => text.into(),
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
    let whole = |found: Found<Record>| Record { may_be_cut_short: false, ..found.1.unwrap() };
    let all = |input: &[u8]| Vec::from_iter(records(input, None).unwrap().into_iter().map(whole));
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

#[test]
fn a_text_is_exactly_its_cell() {
    let texts = ["        SO ORDERED.", "\t1200\t", "Signed:   ", "None", "1.10"];
    let rows = String::from_iter(texts.iter().enumerate().map(|(id, text)| format!(" {id} ,{text}\r\n")));
    assert_eq!(read(format!("id,text\r\n{rows}")), numbered(&texts));
    assert_eq!(read("id, text\n0, Won.\n1,   Lost. \n"), numbered(&["Won.", "  Lost. "]));
    let dump = "id,plain_text,html\n0,NULL,a\n1,\\N,b\n2,NaN,c\n3,\"NULL\",\n4,NULL,\\N\nNULL,d,\n";
    assert_eq!(read(dump), ["0=a", "1=b", "2=c", "3=NULL", "line 6", "line 7"]);
    let lines = [r#""text":1.10"#, r#""text":["a","b"],"body":"c""#, r#""text":"a","text":"b""#];
    assert_eq!(read(lines.map(|it| format!("{{\"id\":0,{it}}}\n")).concat()), ["0=1.10", "line 2", "line 3"]);
}

#[test]
fn a_row_whose_cells_may_have_shifted_is_refused() {
    assert_eq!(read("name,title,text,date\na,Won.,2021\nb,B,Lost.,\nc,C,Los"), ["line 2", "b=Lost.", "line 4"]);
    assert_eq!(read("name,text,court\na,Granted, in part,\nb,Lost.,\n"), ["line 2", "b=Lost."]);
    assert_eq!(read("name,text,\na,Granted, in part\nb,Lost.,\n"), ["line 2", "b=Lost."]);
    assert_eq!(read("name,text\na,Won.,,\nb,Lost.,,\n"), ["a=Won.", "b=Lost."]);
}

#[test]
fn files_that_were_joined_are_each_read_by_their_own_heading() {
    for second in
        ["name,title,text\nb,B,y", "Name,Text,Title\nb,y,B", "\"ID\";\"Body\"\nb;y", "no,x,y,id,text\n1,,,b,y"]
    {
        for mark in ["", "\u{feff}"] {
            assert_eq!(read(format!("{mark}name,title,text\na,A,x\n{mark}{second}\n")), ["a=x", "b=y"], "{second}");
        }
    }
    assert_eq!(read("id,kind,format,body\n0,file,text,x\n1,,,a;id;text\n"), ["0=x", "1=a;id;text"]);
    assert_eq!(read("\u{feff}{\"id\":0,\"text\":\"x\"}\n".repeat(2)), ["0=x", "0=x"]);
}

#[test]
fn a_row_with_the_words_of_a_heading_is_a_row() {
    for other in ["file,text", "scan,pdf"] {
        let table = |row: &str| read(format!("name,type,format,text\na,{other},x\n{row}\nb,{other},y\n"));
        assert_eq!(table("Court,file,text,Ruling 1."), ["a=x", "Court=Ruling 1.", "b=y"]);
        assert_eq!(table("u,file,text,Second, with comma"), ["a=x", "line 3", "b=y"]);
    }
    for text in ["It needs, in order: date; name; content; signature.", "| name | content |\n| A | The lease |"] {
        assert_eq!(read(format!("name,text\na,\"{text}\"\nb,y\n")), [format!("a={text}"), "b=y".into()]);
    }
}

#[test]
fn wherever_bad_rows_stand_among_unquoted_ones_each_costs_only_itself() {
    let bad = ["\"Not guilty\" was the plea", "\"He said \"no\", twice\"", "\"never closed"];
    for (one, other, gap) in
        bad.iter().flat_map(|one| bad.iter().flat_map(move |it| [1, 2, 20].map(|gap| (one, it, gap))))
    {
        let (mut rows, mut expected): (Vec<_>, Vec<_>) =
            (0..30).map(|id| (format!("{id},Note {id}\n"), format!("{id}=Note {id}"))).unzip();
        for (id, text) in [(3, one), (3 + gap, other)] {
            (rows[id], expected[id]) = (format!("{id},{text}\n"), format!("line {}", id + 2));
        }
        assert_eq!(read(format!("id,text\n{}", rows.concat())), expected, "{one} {other} {gap}");
    }
}

#[test]
fn the_lines_of_a_bad_rows_text_do_not_become_documents() {
    let text = "He said \"no\" and\npaid $1,000 to\nAsh, J.\n\n<p>a,b</p>\nand\nleft,quickly";
    assert_eq!(read(format!("id,text\n0,\"{text}\"\n1,Won.\n")), ["lines 2 to 8", "1=Won."]);
    assert_eq!(read("id,text\n\"0\",\"a\"\n\"1\",\"open\nx,y\n\"2\",\"b\"\n"), ["0=a", "lines 3 to 4", "2=b"]);
    let spread =
        "[\n {\n  \"id\": 0 \"parts\": [\n   {\"id\": 1, \"text\": \"x\"}\n  ]\n },\n {\"id\": 2, \"text\": \"y\"}\n]";
    assert_eq!(read(spread), ["lines 2 to 6", "2=y"]);
}

#[test]
fn a_cut_is_told_and_a_bad_record_in_an_array_of_one_line_costs_only_itself() {
    let cut = |input: &str| records(input.as_bytes(), None).unwrap().pop().unwrap().1.unwrap().may_be_cut_short;
    assert_eq!(["id,text\n0,Granted", "id,text\n0,Granted\n"].map(cut), [true, false]);
    assert_eq!(read(r#"[{"id":0,"text":"x"},"#), ["0=x", "line 1"]);
    assert_eq!(read(r#"[{"id":0,"text":"\ud800"},null,{"id":1,"text":"x"}]"#), ["line 1", "line 1", "1=x"]);
}

#[test]
fn details_that_come_as_lists_or_objects_are_read_or_refused() {
    let citations = |input: String| {
        let record = records(input.as_bytes(), None).unwrap().remove(0).1.ok()?;
        Some(record.details.view().fields().citations.join("|"))
    };
    for (cell, expected) in [
        ("['1 A. 2', '3 B. 4']", Some("1 A. 2|3 B. 4")),
        (r#"{""1 A. 2"",""3 B. 4""}"#, Some("1 A. 2|3 B. 4")),
        ("[]", Some("")),
        ("[2019] UKSC 5", Some("[2019] UKSC 5")),
        ("[{'cite': '1 A. 2'}]", None),
    ] {
        assert_eq!(citations(format!("id,text,citations\n0,x,\"{cell}\"\n")).as_deref(), expected);
    }
    for (value, expected) in [(r#"[{"cite":"1 A. 2"}]"#, Some("1 A. 2")), (r#"[{"volume":1}]"#, None)] {
        assert_eq!(citations(format!(r#"{{"id":0,"text":"x","citations":{value}}}"#)).as_deref(), expected);
    }
}

#[test]
fn a_field_that_is_not_used_is_not_built() {
    let deep = "[".repeat(1000) + &"]".repeat(1000);
    assert_eq!(read(format!(r#"{{"id":0,"places":{deep},"text":"x"}}"#)), ["0=x"]);
}

#[test]
fn a_heading_with_unknown_titles_is_followed_or_else_nothing_below_it_is_stored() {
    for title in ["Published?", "Bates No.", "Note 2"] {
        assert_eq!(read(format!("name,title,text\na,A,x\nname,text,{title}\nb,y,yes\n")), ["a=x", "b=y"]);
    }
    let joined = "name,text,judge,notes\na,x,,\noffice,batch,id,body\nNorth,17,b,y\nname,text,judge,notes\nc,z,,\n";
    assert_eq!(read(joined), ["a=x", "line 3", "line 4", "c=z"]);
    let usual = "name,type,format,text\na1,file,pdf,x\nCourt,file,text,Title\nb,scan,pdf,y\n";
    assert_eq!(read(usual), ["a1=x", "Court=Title", "b=y"]);
}

#[test]
fn neither_a_nan_nor_rows_that_begin_as_figures_let_a_bad_record_take_others() {
    let array =
        r#"[{"id":0,"court":NaN,"text":"NaN }"},{"id":1,"text":NaN},{"id":2,"text":"a "b" c"},{"id":3,"text":"y"}]"#;
    assert_eq!(read(array), ["0=NaN }", "line 1", "line 1", "3=y"]);
    let table = "name,citation,text\nExhibit 1,566 U.S. 1,\"No\" he said\nExhibit 2,566 U.S. 2,y\n";
    assert_eq!(read(table), ["line 2", "Exhibit 2=y"]);
}

#[test]
fn short_cells_are_in_the_code_page_of_their_table() {
    let table = "name,text\nСуд,Дело\nb,Суд постановил вернуть залог арендатору в течение тридцати дней\n";
    let windows_1251 = table.chars().map(|c| if c.is_ascii() { c as u8 } else { (c as u32 - 0x350) as u8 });
    assert_eq!(read(Vec::from_iter(windows_1251)), read(table));
}

#[test]
fn quotes_that_a_table_of_tabs_may_mean_are_not_taken_off_by_guess() {
    for (rows, expected) in [
        ("a\t\"Not guilty.\"\nb\tSo be it.", &["line 2", "b=So be it."][..]),
        ("a\t\"We hold that\nb\tit is void.\"\nc\tx", &["lines 2 to 3", "c=x"]),
        ("a\t\"No, never.\"\nb\tYes, once.", &["line 2", "b=Yes, once."]),
        ("a\t\"No, never.\"\nb\tA 5\" nail.", &["line 2", "b=A 5\" nail."]),
        ("a\t\"No, never.\"\nb\tYes.", &["a=No, never.", "b=Yes."]),
        ("\"a\"\t\"No.\"", &["a=No."]),
        ("a\t\"No.\"\nb\t\"A 5\"\" nail.\"", &["a=No.", "b=A 5\" nail."]),
        ("a\t\"One.\n\tTwo.\"", &["a=One.\n\tTwo."]),
    ] {
        assert_eq!(read(format!("name\ttext\n{rows}\n")), expected, "{rows}");
    }
    assert_eq!(read("\"id\"\t\"text\"\n1\t\"No.\"\n"), ["1=No."]);
    let text = |quoting| records(&b"id\ttext\n1\t\"No.\"\n"[..], Some(quoting)).unwrap().remove(0).1.unwrap().text;
    assert_eq!([Quoting::None, Quoting::Doubled].map(text), ["\"No.\"", "No."]);
}

#[test]
fn a_text_that_reads_none_gives_way_only_to_markup() {
    let table = "id,text,content,html\n0,None,memo,\n1,None,,<p>Won.\n2,Won.,None,\n3,None,n/a,\n";
    assert_eq!(read(table), ["line 2", "1=<p>Won.", "2=Won.", "3=None"]);
    assert_eq!(read(r#"{"id":0,"text":"None","content":"memo"}"#), ["0=None"]);
}

#[test]
fn a_field_of_the_very_name_goes_before_one_with_signs_around_it() {
    let json = r#"{"_id":"65ab","id":7,"_text_":"won","text":"Won.","_title":"x","title":"A v. B"}"#;
    for input in [json, "_id,id,_text_,text,_title,title\n65ab,7,won,Won.,x,A v. B\n"] {
        let record = records(input.as_bytes(), None).unwrap().remove(0).1.unwrap();
        assert_eq!((&*record.name, &*record.text, record.details.view().title()), ("7", "Won.", Some("A v. B")));
    }
}

#[test]
fn only_like_dates_of_its_own_table_tell_which_number_is_the_month() {
    let table = |rows: &str| read(format!("id,text,date\n0,x,{rows}\n"));
    assert_eq!(table("4/5/2012\n1,y,21/3/2012"), ["0=x", "1=y"]);
    assert_eq!(table("4/5/2012\n1,y,21.3.2012"), ["line 2", "1=y"]);
    assert_eq!(table("21/3/2012\nid,text,date\n1,y,4/5/2012"), ["0=x", "line 4"]);
    assert_eq!(table("21/3/2012\nid,text,date\n1,y,4/5/2012\n2,z,3/21/2012"), ["0=x", "1=y", "2=z"]);
    let far = table(&format!("21/3/2012\n1,{},\n2,y,3/21/2012\n3,z,4/5/2012", "x".repeat(9 << 20)));
    assert_eq!(far[2..], ["line 4", "line 5"]);
}

#[test]
fn a_heading_that_is_stuck_to_a_row_or_has_its_own_word_for_the_text_makes_no_title_a_text() {
    let joined = |last: &str, second: &str| read(format!("name,title,text\na,A,x\nb,B,{last}{second}\nc,y,C\nd,z,D\n"));
    for last in ["Lost.", "\"Lost, sadly.\"", "\"Lost.\"\u{feff}"] {
        for second in ["name,text,title", "\"name\",\"text\",\"title\"", "ID,Body,Judge", "name,opinion,title"] {
            assert_eq!(joined(last, second), ["a=x", "line 3", "line 4", "line 5"], "{last}{second}");
        }
        for unchanged in ["name,title,text", "\"Name\",\"Title\",\"Text\""] {
            assert_eq!(joined(last, unchanged), ["a=x", "line 3", "c=C", "d=D"], "{last}{unchanged}");
        }
    }
    assert_eq!(joined("\"Lost,\nsadly.\"", "name,text,title"), ["a=x", "lines 3 to 4", "line 5", "line 6"]);
    assert_eq!(joined("\"Lost,\nsadly.\"", "name,date,body"), ["a=x", "lines 3 to 4", "line 5", "line 6"]);
    for second in ["name,opinion,title", "number,text,title", "id,opinion,Title"] {
        assert_eq!(joined("w\n", second), ["a=x", "b=w", "line 4", "line 5", "line 6"], "{second}");
    }
    assert_eq!(read("name,text\na,x\nopinion,name\ny,b\nname,text\nc,z\n"), ["a=x", "line 3", "line 4", "c=z"]);
    assert_eq!(joined("State your name", ", title, text"), ["a=x", "line 3", "c=C", "d=D"]);
    assert_eq!(read("name,format,text\nCourt,text,Affirmed.\nb,pdf,y\n"), ["Court=Affirmed.", "b=y"]);
}

#[test]
#[should_panic = "a title became a text"]
fn known_bug_1587_a_joined_tables_heading_shares_no_title_with_the_one_before() {
    let records = read("name,title,text\na,A,x\nmatter,ruling,style\nb,y,B\n");
    assert!(!records.contains(&"b=B".into()), "a title became a text");
}

#[test]
fn a_row_that_could_as_well_be_a_heading_is_not_passed_over_in_silence() {
    for row in ["Court,file,text,Title", "file,scan,text,Affirmed."] {
        let table = format!("name,type,format,text\na,scan,pdf,x\n{row}\nb,scan,pdf,y\n");
        assert_eq!(read(table), ["a=x", "line 3", "line 4"], "{row}");
    }
}

#[test]
fn stray_quotes_in_a_table_of_tabs_swallow_no_rows() {
    for between in ["b\tAn empty \"\" one.", "b", "\tNameless."] {
        let table = format!("name\ttext\na\t\"We hold\n{between}\nc\tthat it is void.\"\nd\tx\n");
        assert_eq!(read(table), ["lines 2 to 4", "d=x"], "{between}");
    }
    for text in ["ORDER\n1.\tGranted.\n2.\tDenied.\nSo ordered.", "ORDER\n1.\tHe said \"no\".\n2.\tDenied."] {
        assert_eq!(read(format!("name\ttext\na\t\"{}\"\n", text.replace('"', "\"\""))), [format!("a={text}")]);
    }
    assert_eq!(read("name\ttext\na\t\"Rent\nMay\t500\"\nb\t\"5\"\"\"\n"), ["a=Rent\nMay\t500", "b=5\""]);
}

#[test]
fn an_apostrophe_goes_only_where_it_guards_a_number() {
    let table = "name,title,docket,text\n'76,'76 Corp. v. Ash,'76,x\n76,,,y\n'007,,,z\n";
    assert_eq!(read(table), ["'76=x", "76=y", "007=z"]);
    let fields = records(table.as_bytes(), None).unwrap().remove(0).1.unwrap().details.view().fields();
    assert_eq!([fields.title.unwrap(), fields.docket.unwrap()], ["'76 Corp. v. Ash", "76"]);
}

#[test]
fn a_spreadsheets_count_of_days_is_no_year() {
    let table = "id,text,date\n0,x,7306\n1,x,7306.5\n2,x,40989\n3,x,2012\n4,x,20120321\n";
    assert_eq!(read(table), ["line 2", "line 3", "line 4", "3=x", "4=x"]);
}

#[test]
fn a_table_with_other_marks_around_its_values_is_refused_whole_and_one_with_such_marks_in_them_is_read() {
    for rows in [
        "@1@,@Affirmed.@\n",
        "1,@Affirmed.@\n2,@Reversed.@\n",
        "1,@Affirmed.@\n2,NULL\n3,\\N\n4,@Reversed.@\n",
        "1,Affirmed.\n2,@Dismissed.\nCosts are awarded.@\n",
        "1,Affirmed.\n2,@Dismissed, with costs.@\n",
        "@1@,@He said,\n\"No.\"\nand left.@\n",
        "@1@,@He said, \"No,\" and left.@\n",
    ] {
        for mark in ["`", "'", "^"] {
            let table = format!("id,text\n{}", rows.replace('@', mark));
            let refusal = records(table.as_bytes(), None).unwrap_err().to_string();
            assert!(refusal.contains(&format!("({mark}) around its values")), "{table}: {refusal}");
            assert!(records(table.as_bytes(), Some(Quoting::None)).is_ok());
        }
    }
    for row in ["«1»,«No.»", "„1“,„No.“", "\\\"1\\\",\\\"No.\\\""] {
        let refusal = records(format!("id,text\n{row}\n").as_bytes(), None).unwrap_err().to_string();
        assert!(refusal.contains("around its values"), "{row}: {refusal}");
    }
    assert!(records(&b"id,text\n1,`He said no.\n\"Really,\" she said.`\n2,`Affirmed.`\n"[..], None).is_err());
    let table = "id,text\n1,'Not guilty.'\n2,'Tis so\n3,`ls` lists\n4,the tenants'\n5,\"a\n`b\nc`\"\n";
    assert_eq!(read(table), ["1='Not guilty.'", "2='Tis so", "3=`ls` lists", "4=the tenants'", "5=a\n`b\nc`"]);
}

#[test]
fn a_dot_leads_into_objects_and_lists_and_the_caselaw_access_projects_cases_are_read_as_they_are() {
    let case = r#"{"id": 7, "name": "The People v. Ann Vale", "name_abbreviation": "People v. Vale", "court": {"name": "Appellate Court"},
        "casebody": {"opinions": [{"text": "Reversed."}, {"text": null}, {"text": "I dissent."}]}}"#;
    let Record { name, text, details, .. } = records(case.as_bytes(), None).unwrap().remove(0).1.unwrap();
    assert_eq!([&*name, &*text], ["7", "Reversed.\n\nI dissent."]);
    assert_eq!(details.view().title(), Some("People v. Vale"));

    let input = r#"{"meta": {"No": 4}, "parts": [{"lines": ["a", "b"]}, {"lines": "c"}]}
        {"meta": {"no": 5}, "parts": [{"lines": "a"}, {"lines": [{"text": "b"}]}]}"#;
    let layout = Layout::new(vec!["meta.no".into()], vec!["parts.lines".into()]);
    let mut found = Records::new(input.as_bytes(), layout, None).unwrap().map(|it| it.unwrap().1);
    let first = found.next().unwrap().unwrap();
    assert_eq!([first.name, first.text], ["4", "a\n\nb\n\nc"]);
    assert!(found.next().unwrap().unwrap_err().to_string().contains("parts.lines"));
}
