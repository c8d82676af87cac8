//! The local HTTP API, on a real library.

use std::io::{BufRead, BufReader};
use std::process::Stdio;

use reqwest::{Method, RequestBuilder};
use serde_json::Value;

use crate::{Running, User};

fn open(user: &User) -> (Running, impl Fn(Method, &str) -> RequestBuilder) {
    let mut room = Running(user.command(&["open", "--no-browser"]).stdout(Stdio::piped()).spawn().unwrap());
    let address = BufReader::new(room.0.stdout.as_mut().unwrap()).lines().next().unwrap().unwrap();
    let client = reqwest::Client::builder().no_proxy().build().unwrap();
    (room, move |method, path: &str| client.request(method, format!("{address}v1/{path}")))
}

#[tokio::test]
async fn a_write_with_if_match_is_refused_once_somebody_else_has_written_the_name() {
    let user = User::with_library(0);
    let (_room, ask) = open(&user);
    let write = async |method, tag: &str, body: &'static str| {
        ask(method, "document?name=a").header("if-match", tag).body(body).send().await.unwrap()
    };
    let tag_of =
        |reply: reqwest::Response| reply.error_for_status().unwrap().headers()["etag"].to_str().unwrap().to_owned();
    tag_of(ask(Method::PUT, "document?name=a").body("first").send().await.unwrap());
    let read = tag_of(ask(Method::GET, "document?name=a").send().await.unwrap());
    tag_of(ask(Method::PUT, "document?name=b").body("another").send().await.unwrap());

    let written = tag_of(write(Method::PUT, &read, "second").await);
    for (method, tag) in [(Method::PUT, &*read), (Method::DELETE, &read), (Method::PUT, "\"99999\"")] {
        assert_eq!(write(method, tag, "third").await.status(), 412);
    }
    assert_eq!(user.run(&["get", "a"]).bytes(), b"second");
    assert_eq!(write(Method::DELETE, &written, "").await.status(), 200);
    assert_eq!(write(Method::PUT, &written, "fourth").await.status(), 412);
}

#[tokio::test]
async fn the_api_searches_the_text_and_finds_what_cites_a_case() {
    let user = User::with_library(0);
    let (_room, ask) = open(&user);
    let case = ask(Method::PUT, "document?name=case&citations=566+U.S.+156").body("A plea calls for counsel.");
    for put in [case, ask(Method::PUT, "document?name=brief").body("See 566 U. S. 156.")] {
        assert_eq!(put.send().await.unwrap().status(), 200);
    }
    user.run(&["index", "--profile", &user.library("admin.toml")]).succeeds();
    for (path, name) in [("search/text?q=pleas", "case"), ("search/citing?name=case&limit=5", "brief")] {
        let page: Value = ask(Method::GET, path).send().await.unwrap().json().await.unwrap();
        assert!(page["total"] == 1 && page["documents"][0]["name"] == name, "{page}");
    }
}

#[tokio::test]
async fn a_large_library_tells_a_free_name_from_a_taken_one() {
    let mut user = User::new();
    user.up(&["--large-from", "0", "--port", &crate::free_ports()]);
    let (_room, ask) = open(&user);
    for status in [200, 409] {
        assert_eq!(ask(Method::PUT, "document?name=a&replace=false").body("a").send().await.unwrap().status(), status);
    }
}

#[tokio::test]
async fn a_move_is_conditional_overwrites_nothing_unasked_and_takes_a_prefix() {
    let user = User::with_library(0);
    let (_room, ask) = open(&user);
    let mut tags = Vec::new();
    for name in ["m/a", "m/b", "n/b", "m/a"] {
        let reply = ask(Method::PUT, &format!("document?name={name}")).body(name).send().await.unwrap();
        tags.push(reply.headers()["etag"].clone());
    }
    let post = |query: &str| ask(Method::POST, &format!("move?{query}"));
    assert_eq!(post("name=m/a&to=x").header("if-match", &tags[0]).send().await.unwrap().status(), 412);
    assert_eq!(post("name=m/a&to=m/c").header("if-match", &tags[3]).send().await.unwrap().status(), 200);
    for (query, status) in [
        ("name=m/b&to=n/b", 409),
        ("name=m/&to=n/", 409),
        ("name=absent&to=x", 404),
        ("name=absent/&to=x/", 404),
        ("name=m/&to=x", 400),
        ("name=m/b&to=x%0A", 400),
        ("name=m/b&to=x&y", 400),
        ("name=m/b&to=x&to_collection=A", 403),
    ] {
        assert_eq!(post(query).send().await.unwrap().status(), status, "{query}");
    }
    for count in [2, 0] {
        let reply = post("name=m/&to=n/&replace=true").send().await.unwrap().bytes().await.unwrap();
        assert_eq!(serde_json::from_slice::<Value>(&reply).unwrap()["moved"], count);
    }
    assert_eq!(user.run(&["ls"]).lines(), ["n/b", "n/c"]);
    assert_eq!(user.run(&["get", "n/b"]).bytes(), b"m/b");
}
