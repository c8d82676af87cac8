use lanternfold_client::Fields;

use super::*;

#[test]
fn a_list_is_read_as_csv_as_json_and_as_json_lines() {
    let folder = tempfile::tempdir().unwrap();
    let read = |text: &str| {
        std::fs::write(folder.path().join("list"), text).unwrap();
        List::read(&folder.path().join("list"))
    };
    let json =
        r#"{"name": "a.pdf", "title": "A, Inc. v. B", "citations": ["1 U.S. 2", "3 S. Ct. 4"], "date": 2012, "x": 1}"#;
    let csv = "\u{feff}File,Case Name,Citation,Year,Court\r\na.pdf,\"A, Inc. v. B\",\"1 U.S. 2, 3 S. Ct. 4\",2012,\r\n";
    for text in [csv, json, &format!("[{json}]")] {
        let fields = read(text).unwrap().find("elsewhere/a.pdf".as_ref(), Some("a.pdf")).unwrap().fields.clone();
        let (title, citations) = (Some("A, Inc. v. B".into()), vec!["1 U.S. 2".into(), "3 S. Ct. 4".into()]);
        assert_eq!(fields, Fields { title, citations, date: "2012".parse().ok(), ..Fields::default() });
    }
    let long = format!("name,title\na,{}", "x".repeat(401));
    for text in ["name,date\na,soon", "title\nA v. B", "name\na\na", "name,title\na,b,c", "[{", &long] {
        assert!(read(text).is_err(), "{text}");
    }
}

#[test]
fn an_exports_index_that_was_cut_to_nothing_is_still_an_exports() {
    let folder = tempfile::tempdir().unwrap();
    for (name, is_exports) in [("index.jsonl", true), ("index.partial.jsonl", true), ("list.jsonl", false)] {
        std::fs::write(folder.path().join(name), "").unwrap();
        let list = List::read(&folder.path().join(name)).unwrap();
        assert_eq!(list.is_in_export(&folder.path().join("altered")), is_exports, "{name}");
    }
}

#[test]
fn a_column_of_paths_that_serves_other_ends_is_ignored() {
    let folder = tempfile::tempdir().unwrap();
    let (list, file) = (folder.path().join("list"), folder.path().join("civil/1.txt"));
    std::fs::create_dir(folder.path().join("civil")).unwrap();
    std::fs::write(&file, "").unwrap();
    for (text, name) in [
        ("name,path\n1.txt,civil\n2.txt,civil", "1.txt"),
        ("name,filename\n1.txt,1.txt", "1.txt"),
        ("name,file,path\none,civil/1.txt,list", "one"),
        ("name,path\none,civil/1.txt", "one"),
    ] {
        std::fs::write(&list, text).unwrap();
        let list = List::read(&list).unwrap();
        assert_eq!(list.find(&file, Some("1.txt")).and_then(|row| row.name.as_deref()), Some(name), "{text}");
    }
}

/// What a list with these bytes says of `sub/Ibáñez.txt`, which lies on the disk as macOS spells it.
fn details_from(list: impl AsRef<[u8]>) -> Result<Fields, String> {
    let (folder, name) = (tempfile::tempdir().unwrap(), "sub/Iba\u{301}n\u{303}ez.txt");
    std::fs::create_dir(folder.path().join("sub")).unwrap();
    std::fs::write(folder.path().join(name), "").unwrap();
    std::fs::write(folder.path().join("list"), list).unwrap();
    let list = List::read(&folder.path().join("list")).map_err(|why| why.to_string())?;
    Ok(list.find(&folder.path().join(name), Some(name)).ok_or("it has no entry")?.fields.clone())
}

#[test]
fn a_table_says_the_same_however_it_was_saved() {
    let (title, docket) = (Some(r#"Ibáñez v. "Kit" Oak, Inc."#.into()), Some("8-114".into()));
    let right = Fields { title, docket, date: "1974-02-09".parse().ok(), ..Fields::default() };
    let (heading, cell) = ("name,title,docket,date", r#""Ibáñez v. ""Kit"" Oak, Inc.""#);
    let row = format!("sub/Ibáñez.txt,{cell},8-114,1974-02-09");
    let plain = format!("{heading}\n{row}\n");
    for text in [
        plain.replace('\n', "\r"),
        format!("sep=;\nName;Title;Docket;Date\nsub/Ibáñez.txt;{cell};8-114;9.2.1974\nb;;;28.2.1974"),
        "NAME\tTITLE\tDOCKET\tDATE\t\nsub/Ibáñez.txt \tIbáñez v. \"Kit\" Oak, Inc.\t8-114\tFeb. 9, 1974\t\n".into(),
        format!("name | title | docket | date\n--|--|--|--\nsub/Ibáñez.txt | {cell} | 8-114 | 1974-02-09 00:00:00"),
        format!("[Draft] Rulings; \"March,,,\n,,,\n\nName,,,\n{heading}\n,,,\n{row}\n{heading}\n\n,,,\nTwo in all\n"),
        format!(
            ",File Name,caseName,Docket No.,Year,Date Decided,Court\n0,sub\\Ibáñez.txt,{cell},'8-114,1973,2/9/1974,N/A\n1,b,,,,2/19/1974"
        ),
        plain.replace("name,", "file,").replace('/', "\\").replace("8-114", "=\"8-114\""),
        plain.replace('/', "\\").replace(r#""""#, r#"\""#),
    ] {
        assert_eq!(details_from(&text).as_ref(), Ok(&right), "{text}");
    }
    let windows: Vec<_> = plain.chars().map(|c| c as u8).collect();
    let wide: Vec<_> = format!("\u{feff}{plain}").encode_utf16().flat_map(u16::to_le_bytes).collect();
    assert_eq!([details_from(windows), details_from(wide)], [Ok(right.clone()), Ok(right)]);
}

#[test]
fn a_table_that_may_be_misread_is_refused_with_the_line_the_value_and_the_fix() {
    for (rows, said) in [
        (
            "a,A,,1999\n\nb,B,,8/19/52",
            r#"line 5 (entry 2): the date "8/19/52" does not say which century; write the year"#,
        ),
        ("a,A,,8/9/1952", r#"line 3 (entry 1): the date "8/9/1952" may be 1952-08-09 or 1952-09-08; write"#),
        ("a,A,Oct-21,", r#"line 3 (entry 1): the docket number "Oct-21" is a date"#),
        ("a,A,10/1/2021,", r#"line 3 (entry 1): the docket number "10/1/2021" is a date"#),
        ("a,A,2.01901E+11,", r#"line 3 (entry 1): the docket number "2.01901E+11" is a date or number"#),
        ("a,Oak, Inc. v. Elm,,1999", r#"line 3 (entry 1): it has more cells than the heading, the last being "1999""#),
        ("a,\"Oak v. Elm,,\nb,B,,", "line 3 (entry 1): a double quote opens a value"),
        ("a,Oak\\, Inc.,,", r#"line 3 (entry 1): "Oak\\" has a backslash"#),
    ] {
        let why = details_from(format!("Rulings\r\nname,title,docket,date\r\n{rows}")).unwrap_err();
        assert!(why.starts_with(said), "{why}");
    }
    assert!(details_from("ruling,title\na,A").unwrap_err().contains("no heading with a column `name`"));
    assert!(details_from(b"PK\x03\x04\x14\0\x06\0").unwrap_err().contains("CSV UTF-8"));
}

#[test]
fn the_day_of_decision_beats_a_bare_date_and_a_column_that_loses_is_named() {
    let table = "name,Title,Case Name,Date,Date Decided,Year,Clerk\na,Roe v. Ash,Roe v. Ash,2024-01-20,2019-02-13,,Jo";
    let entries = Vec::from_iter(super::table::entries(table).unwrap().into_iter().map(|(_, entry)| entry));
    let row = super::row::Row::read(&entries[0], "list".as_ref(), Default::default()).unwrap();
    assert_eq!(row.fields.date.unwrap().to_string(), "2019-02-13");
    assert_eq!(super::row::unread_columns(&entries), ["Clerk", "Date"]);
}

#[test]
fn a_list_whose_encoding_is_not_known_is_refused_with_the_cause() {
    let macintosh = details_from(b"name,title\ra,Jos\x8e Mu\x96oz v. Ren\x8ee O\xd5Hare\r").unwrap_err();
    assert!(macintosh.starts_with("line 2: `JosŽ` looks garbled") && macintosh.contains("CSV UTF-8"), "{macintosh}");
    let unmarked = Vec::from_iter("name,title\na,Peña".encode_utf16().flat_map(u16::to_le_bytes));
    assert!(details_from(unmarked).unwrap_err().contains("UTF-16 with no byte order mark"));
}

#[test]
fn each_of_several_joined_lists_is_read_whichever_has_more_columns() {
    let own = "name,title\nsub/Ibáñez.txt,Ash v. Elm\n";
    for other in ["name,title,court\nb,B,Utah\n", "name;title;court\nb;B;Utah\n", "title\tname\nB\tb\n"] {
        for joined in
            [[own, other].concat(), [other, own].concat(), ["Name,Jo,Date,2024\nDraft\n", other, own].concat()]
        {
            assert_eq!(details_from(&joined).map(|it| it.title), Ok(Some("Ash v. Elm".into())), "{joined}");
        }
    }
}

#[test]
fn a_list_takes_no_order_of_day_and_month_from_another_list_or_spelling() {
    for above in ["a,21/3/2012\nname,date", "a,21.3.2012"] {
        let why = details_from(format!("name,date\n{above}\nsub/Ibáñez.txt,4/5/2012\n")).unwrap_err();
        assert!(why.contains("may be 2012-04-05 or 2012-05-04"), "{why}");
    }
}

#[test]
fn a_title_that_begins_with_a_quoted_word_does_not_lose_its_quotes() {
    let why = details_from("name\ttitle\nsub/Ibáñez.txt\t\"Kit\" Oak v. Elm\n").unwrap_err();
    assert!(why.starts_with("line 2 (entry 1): a value begins with a double quote"), "{why}");
}

#[test]
fn a_list_with_other_marks_around_its_values_is_refused_and_a_quoted_title_is_not() {
    let read = |[one, other]: [&str; 2]| details_from(format!("name,title\nsub/Ibáñez.txt,{one}\nb.txt,{other}\n"));
    for (titles, marks) in [(["`Ash v. Elm`", "NULL"], "backticks"), (["'Ash v. Elm'", "'In re Oak'"], "single quotes")]
    {
        assert!(read(titles).unwrap_err().contains(marks), "{titles:?}");
    }
    for titles in [["'Kit'", "In re Oak"], ["“On Rent”", "“On Repairs”"]] {
        assert_eq!(read(titles).unwrap().title.as_deref(), Some(titles[0]));
    }
}
