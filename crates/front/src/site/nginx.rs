//! The settings with which nginx hosts the page, and does for its calls what `host` does. docs/web.md includes them.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use lanternfold_protocol::trust::PublicKey;
use reqwest::Url;

use super::host::REPLY_BYTES;

/// The script that makes `upstreams.conf` from the list of fronts.
pub const LOOK_UP: &str = "look-up.sh";

/// Each file's name and text.
pub fn files(
    fronts: &BTreeMap<PublicKey, String>,
    headers: &[(&str, String)],
    call_bytes: usize,
) -> Result<[(&'static str, String); 4]> {
    let mut list = String::new();
    let mut server = String::from("# For the page's `server` block. `lanternfold tenant page` wrote this.\n\n");
    for (name, value) in headers {
        server += &format!("add_header {name} \"{value}\" always;\n");
    }
    server += &calls(call_bytes);
    for (key, front) in fronts {
        let front = Url::parse(front)?;
        let host = front.host_str().context("a front's address names no host")?;
        let port = front.port_or_known_default().context("a front's address names no port")?;
        list += &format!("{key} {} {port}\n", host.trim_matches(['[', ']']));
        server += &location(key, front.scheme(), host, front.authority());
    }
    Ok([
        ("fronts", list),
        (LOOK_UP, include_str!("look-up.sh").into()),
        ("server.conf", server),
        ("nodes.js", include_str!("nodes.js").into()),
    ])
}

fn calls(call_bytes: usize) -> String {
    let buffer_bytes = call_bytes + (64 << 10);
    format!(
        r#"gzip_static on;

# The limit holds for the subrequest's location too. A call that fits the buffer never touches the disk.
client_max_body_size {call_bytes};
client_body_buffer_size {buffer_bytes};

js_import nodes from nodes.js;
location ~ "^/nodes/(?<lanternfold_front>[0-9a-f]{{64}})/v1/(call|alive|blob/[0-9a-f]{{64}})$" {{
    js_content nodes.passOn;
    # Anybody's calls are passed on, so one address gets a sixteenth of the connections to a front. A page needs 20.
    limit_conn lanternfold_callers 64;
    add_header content-security-policy sandbox always;
    add_header x-content-type-options nosniff always;
    # Nobody needs a record of who read when.
    access_log off;
}}

# A reply is read whole and to its end, whatever becomes of the page, and no header passes either way.
subrequest_output_buffer_size {REPLY_BYTES};
proxy_ignore_client_abort on;
proxy_pass_request_headers off;
proxy_ignore_headers X-Accel-Redirect X-Accel-Buffering X-Accel-Limit-Rate X-Accel-Expires X-Accel-Charset;
# The subrequest's buffer holds the reply, so none is needed before it.
proxy_buffering off;
proxy_buffer_size 64k;
proxy_buffers 4 64k;
proxy_http_version 1.1;
proxy_connect_timeout 5s;
proxy_read_timeout 10s;
proxy_ssl_protocols TLSv1.2 TLSv1.3;
proxy_ssl_server_name on;
proxy_ssl_verify on;
proxy_ssl_verify_depth 4;
"#
    )
}

fn location(key: &PublicKey, scheme: &str, host: &str, authority: &str) -> String {
    format!(
        r#"
location /_fronts/{key}/ {{
    internal;
    proxy_pass {scheme}://front-{key}/;
    proxy_ssl_name {host};
    proxy_set_header Host {authority};
    proxy_set_header Connection "";
}}
"#
    )
}
