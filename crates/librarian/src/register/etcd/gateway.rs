//! One call to one member's JSON gateway: logging in, and telling an outage from a fault of the set-up.

use std::path::Path;

use lanternfold_net::transport::http_client;
use parking_lot::Mutex;
use reqwest::{Certificate, Client, Identity, StatusCode, Url};
use serde_json::{Value, json};

use super::{EtcdSettings, EtcdSettingsError};
use crate::register::RegisterError;

/// What etcd says when it is set up so that no call can succeed, and what to do about it.
const REMEDIES: [(&str, &str); 6] = [
    (
        "CommonName",
        "with authentication on, etcd's gateway takes no certificate that has a common name; give `identity` one without",
    ),
    ("user name is empty", "etcd has authentication on; set `user` and `password_file` under [etcd]"),
    ("authentication failed", "check `user` and `password_file` under [etcd]"),
    ("permission denied", "give the user's role read and write permission for the prefix lanternfold/"),
    ("page not found", "etcd's JSON gateway is off; set `enable-grpc-gateway: true` in its configuration"),
    (
        "connection closed",
        "if this lasts, check that etcd's own certificate allows clientAuth, which its gateway needs",
    ),
];

pub type Reply = Result<Value, RegisterError>;

pub struct Gateway {
    http: Client,
    /// The request that logs in, if the settings name a user.
    login: Option<Value>,
    /// Every member takes it, until it expires or that member restarts.
    token: Mutex<Option<String>>,
}

impl Gateway {
    pub fn new(settings: &EtcdSettings) -> Result<Self, EtcdSettingsError> {
        let authorities = settings.ca.as_deref().map(|path| read(path, Certificate::from_pem_bundle));
        let mut http = http_client().no_proxy().tls_certs_only(authorities.transpose()?.unwrap_or_default());
        if let Some(path) = &settings.identity {
            http = http.identity(read(path, Identity::from_pem)?);
        }
        let first_line = |bytes: &[u8]| str::from_utf8(bytes).map(|text| text.lines().next().unwrap_or("").to_owned());
        let password = settings.password_file.as_deref().map(|path| read(path, first_line)).transpose()?;
        let login = password.map(|password| json!({ "name": settings.user, "password": password }));
        Ok(Self { http: http.build()?, login, token: Mutex::new(None) })
    }

    pub async fn call(&self, member: &Url, method: &str, request: &Value) -> Reply {
        let token = self.token.lock().clone();
        let reply = self.post(member, method, request, token).await;
        let wants_a_token = |error: &RegisterError| {
            ["user name is empty", "invalid auth token", "revision of auth store is old"]
                .iter()
                .any(|said| error.to_string().contains(said))
        };
        let Some(login) = self.login.as_ref().filter(|_| reply.as_ref().is_err_and(wants_a_token)) else {
            return reply;
        };
        let token = self.post(member, "auth/authenticate", login, None).await?["token"].as_str().map(str::to_owned);
        self.token.lock().clone_from(&token);
        self.post(member, method, request, token).await
    }

    /// Has the next call log in anew. A token names a place in etcd's log, and a new or restored cluster does not
    /// refuse it, but waits for that place without a reply.
    pub fn log_out(&self) {
        *self.token.lock() = None;
    }

    async fn post(&self, member: &Url, method: &str, request: &Value, token: Option<String>) -> Reply {
        let mut url = member.clone();
        url.set_path(&format!("/v3/{method}"));
        // The header makes a member that has no leader say so at once, rather than wait for one.
        let mut request = self.http.post(url).header("Grpc-Metadata-hasleader", "true").json(request);
        if let Some(token) = token {
            request = request.header("Authorization", token);
        }
        let exchange = async {
            let response = request.send().await?;
            reqwest::Result::Ok((response.status(), response.text().await?))
        };
        let (status, body) = exchange.await.map_err(|error| RegisterError::Unavailable(causes(&error)))?;
        interpret(status, &body)
    }
}

fn interpret(status: StatusCode, body: &str) -> Reply {
    let reply: Value = serde_json::from_str(body).unwrap_or_default();
    // The gateway leaves out whatever is empty or false, so only the header tells a real reply from any other.
    if reply["header"].is_object() {
        return Ok(reply);
    }
    let said = reply["message"].as_str().unwrap_or(body).trim();
    let mut why = format!("etcd says {:?} ({status})", said.chars().take(200).collect::<String>());
    if let Some((_, remedy)) = REMEDIES.iter().find(|(sign, _)| said.contains(sign)) {
        why = format!("{why}: {remedy}");
    }
    let will_last = [400, 401, 403, 404].contains(&status.as_u16());
    Err(if will_last { RegisterError::SetUp(why) } else { RegisterError::Unavailable(why) })
}

fn read<T, E>(path: &Path, parse: impl Fn(&[u8]) -> Result<T, E>) -> Result<T, EtcdSettingsError>
where
    E: std::error::Error + Send + Sync + 'static,
{
    let parsed = std::fs::read(path).and_then(|bytes| parse(&bytes).map_err(std::io::Error::other));
    parsed.map_err(|error| EtcdSettingsError::File(path.into(), error))
}

/// The client's own message says only which step failed; the reason is in its sources.
fn causes(error: &dyn std::error::Error) -> String {
    error.source().map_or_else(|| error.to_string(), |source| format!("{error}: {}", causes(source)))
}
