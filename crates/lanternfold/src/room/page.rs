//! The page's files, compiled into the program.

use axum::Router;
use axum::http::header::CONTENT_TYPE;
use axum::response::Redirect;
use axum::routing::get;

macro_rules! files {
    ($($name:literal),* $(,)?) => { [$(($name, include_str!(concat!("../../page/", $name)))),*] };
}

const FILES: &[(&str, &str)] = &files![
    "index.html",
    "lantern.svg",
    "base.css",
    "read.css",
    "manage.css",
    "api.js",
    "dom.js",
    "main.js",
    "names.js",
    "pdf.js",
    "reader.js",
    "search.js",
    "status.js",
    "writer.js",
];

/// The files, each below `root`.
pub fn router(root: &str) -> Router {
    let with_slash = Redirect::temporary(&format!("{root}/"));
    FILES.iter().fold(Router::new().route(root, get(with_slash)), |router, &(name, text)| {
        let (path, content_type) = match name.rsplit('.').next() {
            Some("js") => (name, "text/javascript; charset=utf-8"),
            Some("css") => (name, "text/css; charset=utf-8"),
            Some("svg") => (name, "image/svg+xml"),
            _ => ("", "text/html; charset=utf-8"),
        };
        router.route(&format!("{root}/{path}"), get(([(CONTENT_TYPE, content_type)], text)))
    })
}
