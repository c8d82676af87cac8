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
    for text in ["name,date\na,soon", "title\nA v. B", "name\na\na", "name,title\na", "[{", &long] {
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
