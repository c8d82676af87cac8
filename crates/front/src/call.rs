//! Reading a call: a pass, and then a request, each after its length.

use axum::body::{Body, BodyDataStream};
use axum::http::StatusCode;
use axum::response::Response;
use bytes::{Buf, Bytes, BytesMut};
use futures::StreamExt;
use lanternfold_protocol::timing::{STRANGER_LIMIT, body_limit};
use lanternfold_protocol::trust::{Credential, Pass, unix_seconds};
use lanternfold_protocol::{Caller, Incompatible, Refusal, Reservation, Versions};
use tokio::time::timeout;

use super::Front;
use super::listen::{Connection, Unchecked};
use super::respond::{self, Rejection};

impl Front {
    pub(super) async fn call(
        &self,
        version: Result<(), Refusal>,
        body: Body,
        connection: &Connection,
        unchecked: &mut Unchecked,
    ) -> Response {
        let mut upload = Upload::new(body);
        if let Err(refusal) = version {
            self.access.note_not_admitted(&refusal);
            return upload.reject(refusal.into()).await;
        }
        match self.receive(&mut upload, connection, unchecked).await {
            Ok((caller, request, reservation)) => {
                let outcome = async move { caller.call(request).await };
                respond::stream(outcome, || true, reservation, connection.visitor.hang_up.clone())
            }
            Err(rejection) => upload.reject(rejection).await,
        }
    }

    async fn receive(
        &self,
        upload: &mut Upload,
        connection: &Connection,
        unchecked: &mut Unchecked,
    ) -> Result<(Caller, Bytes, Reservation), Rejection> {
        let admit = async {
            let length = upload.length(Pass::MOST_BYTES).await?;
            unchecked.grow(length)?;
            let pass = upload.bytes(length).await?;
            let vouched = tokio::select! {
                biased;
                vouched = self.passes.check(&pass, &connection.visitor) => vouched,
                refusal = upload.read_ahead(unchecked) => Err(refusal.into()),
            };
            let is_out =
                |it: &Credential| it.expires_unix_seconds <= unix_seconds() && !self.access.owes_a_proof(&it.key);
            let vouched = vouched.and_then(|it| if is_out(&it.credential) { Err(expired()) } else { Ok(it) });
            let vouched = vouched.inspect_err(|Rejection(_, refusal)| self.access.note_not_admitted(refusal))?;
            Ok::<_, Rejection>(self.access.admit_vouched(vouched.credential)?.having(vouched.signed_in))
        };
        let caller = timeout(STRANGER_LIMIT, admit).await.map_err(|_| Refusal::Broken)??;
        connection.note_caller(&caller);
        // Memory is set aside before the body is read, so bodies that never end count against their sender.
        let length =
            timeout(body_limit(0), upload.length(caller.request_limit())).await.map_err(|_| Refusal::Broken)??;
        let read = async {
            let reservation = caller.reserve(length)?;
            let request = upload.last_bytes(length).await?;
            caller.pay_for_message(length).await;
            Ok::<_, Rejection>((request, reservation))
        };
        let (request, reservation) = timeout(body_limit(length), read).await.map_err(|_| Refusal::Broken)??;
        if caller.is_too_late_for(&request) {
            return Err(expired());
        }
        Ok((caller, request, reservation))
    }
}

fn expired() -> Rejection {
    Rejection::expired("your sign-in has expired")
}

/// Checks the `wire=N` in a call's address. A call that names no version is of the first that had a front.
pub fn check_version(query: Option<&str>) -> Result<(), Refusal> {
    let named = query.unwrap_or_default().split('&').find_map(|pair| pair.strip_prefix("wire="));
    let (node, version) = (Versions::wire(), named.map_or(Ok(2), str::parse).map_err(|_| Refusal::Malformed)?);
    let mismatch = Refusal::Incompatible(Incompatible { node, caller: Versions::only(version) });
    if node.contains(version) { Ok(()) } else { Err(mismatch) }
}

/// A request's body, taken a part at a time.
pub struct Upload {
    chunks: BodyDataStream,
    unread: Bytes,
}

impl Upload {
    /// Nothing is read yet.
    pub fn new(body: Body) -> Self {
        Self { chunks: body.into_data_stream(), unread: Bytes::new() }
    }

    /// The length of the next part.
    pub async fn length(&mut self, most: usize) -> Result<usize, Rejection> {
        let length = self.bytes(4).await?.get_u32_le() as usize;
        let too_long = || Refusal::Invalid(format!("{length} bytes are more than the {most} allowed"));
        if length <= most { Ok(length) } else { Err(Rejection(StatusCode::PAYLOAD_TOO_LARGE, too_long())) }
    }

    /// Memory is taken as the bytes arrive, not as they are claimed.
    pub async fn bytes(&mut self, length: usize) -> Result<Bytes, Refusal> {
        let mut bytes = Vec::with_capacity(length.min(320 << 10));
        while bytes.len() < length {
            if self.unread.is_empty() {
                self.unread = self.chunks.next().await.and_then(Result::ok).ok_or(Refusal::Malformed)?;
            }
            bytes.extend_from_slice(&self.unread.split_to(self.unread.len().min(length - bytes.len())));
        }
        Ok(bytes.into())
    }

    /// As [`Self::bytes`], with nothing after them.
    pub async fn last_bytes(&mut self, length: usize) -> Result<Bytes, Refusal> {
        let bytes = self.bytes(length).await?;
        while self.unread.is_empty() {
            let Some(chunk) = self.chunks.next().await else { return Ok(bytes) };
            self.unread = chunk.map_err(|_| Refusal::Malformed)?;
        }
        Err(Refusal::Malformed)
    }

    /// Takes what arrives while we wait for something else, and resolves only if that is too much. Left to HTTP/2, each
    /// frame would be kept in a record of its own, however short, and nothing would count those.
    async fn read_ahead(&mut self, unchecked: &mut Unchecked) -> Refusal {
        while let Some(Ok(chunk)) = self.chunks.next().await {
            if let Err(refusal) = unchecked.grow(chunk.len()) {
                return refusal;
            }
            let mut unread = BytesMut::from(std::mem::take(&mut self.unread));
            unread.extend_from_slice(&chunk);
            self.unread = unread.freeze();
        }
        std::future::pending().await
    }

    /// A browser reads no response until it has sent all of its request, so the reason would be lost if we hung up.
    pub async fn reject(mut self, rejection: Rejection) -> Response {
        _ = timeout(STRANGER_LIMIT, async { while let Some(Ok(_)) = self.chunks.next().await {} }).await;
        rejection.into_response()
    }
}
