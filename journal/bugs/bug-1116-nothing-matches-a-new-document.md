# Bug 1116: "Nothing matches" for a new document

**Open.** Reviews made within the project found it. No fix has been tried.

- A pilot's open page does not hear of writes for five minutes. With `settling_ms = 0` it never follows the library (`crates/wasm/src/network.rs`).
- After a large library's indexer restarts, new documents are neither found nor counted as unsearched until all is made anew. A reader there has no count of the documents written since the index.

The cases `1116-…` in `testing/bugs/` show both.
