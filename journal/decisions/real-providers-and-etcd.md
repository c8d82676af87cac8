# Where our code disagreed with etcd, nginx, sign-in providers and browsers

A review made within the project ran the product against real set-ups of what it depends on, and read their documentation and bug reports.
Our tests had used each in its easiest form: etcd without users, nginx without a large upload, a provider with long tokens.

## etcd with authentication

**The problem.** With authentication on, no librarian could use the register. The settings had no user, and etcd's JSON gateway refuses
a login by a certificate's name. We also threw away the status and any body that was not JSON, so the operator read "expected value at line 1 column 1".

| Option | Verdict |
| --- | --- |
| gRPC through `etcd-client`, where a certificate's name logs in | It needs `protoc` to build, and brings tonic for three calls. Not built. |
| A user and password through the gateway | Chosen. The token is fetched when etcd says that it wants one, so there is no timer, and a restart of etcd, which forgets its tokens, costs one more round trip. |

A status of 400, 401, 403 or 404 is now an error of the set-up, with etcd's words and a remedy. The test runs etcd 3.4.23 with users, restarts all of it, and
makes four mistakes. The remedies for a gateway that is off and for a certificate without `clientAuth` match texts that the review saw, and have no test.

## nginx

`client_max_body_size` stood in the location that pages call, but the subrequest's location has its own, of 1 MB. And `client_body_buffer_size 256k` sent every larger
upload, with its pass, through a temporary file. Both now stand in the `server` block.

Our first thought was to make the buffer as large as the old limit, 64 MiB. A stranger's 64 connections could then hold 4 GiB. So the limit is now
what a writer can have a use for, about 5.3 MiB. The test uploads 4 MiB with nginx's temporary folder closed to it.

## Back

Chromium kept a page that was left for another site, with its workers and its key, and Back brought it up signed in. The page now hides itself when it is put away,
and reloads when it is restored.

- Emptying the document was tried first. A handler that was still due then threw.
- **The first test passed without the fix.** Puppeteer's `goto` runs script in the page that it leaves, and Chromium then drops that page from the cache.
  The test now navigates from inside the page. Without the fix it fails.

## Providers

| What they do | What we do now |
| --- | --- |
| Keycloak's tokens can live 60 s, and we renewed every 4 minutes | Renew after a third of the token's life |
| Entra's `sub` is pairwise, and its admins cannot look it up. Revoking the Object ID succeeded and shut nobody out | A front also takes a person for revoked if the token's `oid` is |
| Entra leaves out long lists of groups, and Okta's org server all of them | The page says which of these it sees |
| Google wants a client secret | The page and the guide say so. A page cannot keep a secret |

**Not fixed: Entra dates its tokens 5 minutes early,** so our rule that a login be at most 2 minutes older than its first token allows 7 there. A node cannot see the
true time of issue. We could add 5 minutes for Entra's issuers, but if that report is ever wrong, nobody can sign in, and we have no Entra to try it on.
A signed time from a front, bound into the nonce, would work for every provider, but the page would then talk to the library before anybody has signed in.
The guide states the 7 minutes.

No commercial provider was run. The tests use npm's `oidc-provider`.
