openapi: 3.1.0
info:
  title: Lanternfold reading room
  version: "1"
  description: |
    What `lanternfold open` serves on the reader's own machine. The first line it prints is the root of every path.
    That address holds a secret token. A request without it, with another `Host` or from another `Origin` gets 403.

    Servers see that a retrieval happened and when, never what for. So do not let what a document says, or whether it
    was found or verified, decide whether or when you ask for another, and keep no cache that spares a retrieval.

    Every route also takes the parameter `collection`, with the title of one of the overview's `collections`. Without it
    names are everybody's. A search covers both, and marks the collection's results `in_collection`. Others get 403.
    A member of any collection must give her writes `collection` or `everybody=true`. With neither, or both, they get 400.
servers:
  - url: http://{host}:{port}/{token}
    variables:
      host: { default: 127.0.0.1, description: "As printed: any loopback address, unless LANTERNFOLD_ROOM_TOKEN is set" }
      port: { default: "0", description: "As printed, or as given with --port" }
      token: { default: TOKEN, description: "As printed, or as given in LANTERNFOLD_ROOM_TOKEN" }
security: []
paths:
  /v1/search:
    get:
      operationId: search
      summary: Search or list the local catalog
      description: |
        Finds documents by name, title, citation or docket number, as `docs/search.md` describes. Sends nothing to the library,
        unless that is large: then each call with `q`, even an empty one, is one private search, and gives at most 12 results.
        Here as on every route, a parameter that is not listed gives 400.
        To list the whole library, leave out `q` and pass each page's `next` as `after` until it is null.
        In a large library the first page then fetches the whole list of names, which the servers see, and the room keeps it in memory.
      parameters:
        - { name: q, in: query, schema: { type: string }, description: "Without it every document matches, in name order." }
        - { name: court, in: query, schema: { type: string }, description: "Only courts with these words, such as `9th Cir.`" }
        - { name: year, in: query, schema: { type: string }, description: "`2012`, `2010-2014`, `2010-` or `-2014`" }
        - { name: limit, in: query, schema: { type: integer, minimum: 0, maximum: 1000, default: 50 } }
        - { name: offset, in: query, schema: { type: integer, minimum: 0, default: 0 }, description: How many results to skip }
        - name: after
          in: query
          schema: { type: string }
          description: The `next` of the page before. No document is then repeated or skipped because others were added or deleted.
      responses:
        "200":
          description: One page of results, best first
          content:
            application/json:
              schema:
                type: object
                required: [snapshot, total, found, next, documents]
                properties:
                  snapshot: { type: integer }
                  total: { type: integer, description: How many results there are on all pages }
                  found: { type: integer, description: "How many of those match. They come first, and the rest are near misses." }
                  next: { type: [string, "null"], description: "Where the next page starts, if there is one" }
                  cut_short: { type: boolean, description: There if more documents may match than were looked at }
                  indexed: { type: [integer, "null"], description: "Where an index is searched, the snapshot up to which it has every write, or null if there is none" }
                  unsearched: { type: integer, description: "There, how many documents were written too lately to be searched. A large library counts each put and correction, in any collection" }
                  not_understood: { type: array, items: { type: string }, description: "Typed citations whose reporter is not known, if any" }
                  documents:
                    type: array
                    items:
                      type: object
                      required: [name, near, unconfirmed, bytes, slots, text]
                      properties:
                        name: { type: string }
                        near:
                          enum: [null, beginning, spelling, details, words]
                          description: |
                            Why it is only a near miss: a typed word only begins one of its words, or is spelled differently;
                            it does not bear out the typed citation, docket number or year; or it lacks some typed words.
                        in_collection: { const: true, description: It lies in the chosen collection. }
                        unconfirmed:
                          type: boolean
                          description: It is not known by the typed citation, docket number or year, so it may be another case of that name.
                        title: { type: string }
                        citations: { type: array, items: { type: string } }
                        docket: { type: string }
                        court: { type: string }
                        date: { type: string, description: "`2012-03-21`, or a year alone" }
                        custom: { type: array, items: { type: string }, description: "The tenant's own fields" }
                        guessed:
                          type: array
                          items: { enum: [title, citations, docket, court, date] }
                          description: Which of those were only guessed from the document, if any were. They may be wrong.
                        outdated: { const: true, description: "In a large library: its details or bytes have changed since it was indexed, so no details are given." }
                        fingerprint: { type: string, description: "In a large library: how the SHA-256 of the version that was indexed begins" }
                        text_fingerprint: { type: string, description: Likewise for its `text` }
                        bytes: { type: integer }
                        slots: { type: integer, description: "With more than 1 it is a long document, which takes `long`" }
                        text: { type: [string, "null"], description: The name of the ordinary document with a long PDF's text }
        default: { $ref: "#/components/responses/Problem" }
  /v1/search/text:
    get:
      operationId: searchText
      summary: Search the documents' text privately
      description: Servers see that a search was made, and nothing else. Each page takes a search of its own.
      parameters:
        - { name: q, in: query, required: true, schema: { type: string }, description: "Words, quoted phrases and citations" }
        - { $ref: "#/paths/~1v1~1search/get/parameters/1" }
        - { $ref: "#/paths/~1v1~1search/get/parameters/2" }
        - { $ref: "#/paths/~1v1~1search/get/parameters/3" }
        - { $ref: "#/paths/~1v1~1search/get/parameters/4" }
        - { $ref: "#/paths/~1v1~1search/get/parameters/5" }
      responses:
        "200": { $ref: "#/components/responses/TextPage" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/search/citing:
    get:
      operationId: searchCiting
      summary: Search privately for the documents that cite one
      description: To the servers it looks like any search of the text. A name that does not exist gives 404.
      parameters:
        - { name: name, in: query, required: true, schema: { type: string } }
        - { name: everybodys, in: query, schema: { type: boolean }, description: "It is everybody's document, though a collection is chosen" }
        - { $ref: "#/paths/~1v1~1search/get/parameters/1" }
        - { $ref: "#/paths/~1v1~1search/get/parameters/2" }
        - { $ref: "#/paths/~1v1~1search/get/parameters/3" }
        - { $ref: "#/paths/~1v1~1search/get/parameters/4" }
        - { $ref: "#/paths/~1v1~1search/get/parameters/5" }
      responses:
        "200": { $ref: "#/components/responses/TextPage" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/document:
    parameters:
      - { name: name, in: query, required: true, schema: { type: string } }
    get:
      operationId: get
      summary: Retrieve one document privately
      description: Exactly one retrieval, whether or not the name exists. `Range` and conditional headers are ignored.
      parameters:
        - name: long
          in: query
          schema: { type: integer, enum: [4, 16, 64, 256, 1024] }
          description: |
            Makes a long retrieval, which fetches this many slots whether the document is long, short or missing.
            Servers see the number. So pass it only when a person asks, never by yourself after a `long` error,
            and do not choose it by the document's length.
      responses:
        "200":
          description: The verified bytes
          headers:
            ETag: { schema: { type: string }, description: "For a write's `If-Match`" }
            Lanternfold-Snapshot: { schema: { type: integer }, description: The snapshot they were verified at }
          content:
            application/octet-stream: {}
        default: { $ref: "#/components/responses/Problem" }
    put:
      operationId: put
      summary: Add or replace a document
      description: |
        Needs a writer's profile. Writes are not private. The text of a long PDF is stored in the same commit, under
        its name with `.txt` added, unless another document has that name. Replacing or deleting the PDF takes its text along.
        Details that are not given here are read from the document itself, as far as they can be.
        The body is the whole document, with a length or in chunks. A range, an encoding, a form, another `If-` header, a
        parameter that is not listed here and one that is not UTF-8 each give 400.
      parameters:
        - { $ref: "#/components/parameters/IfMatch" }
        - { name: title, in: query, description: At most 400 bytes of UTF-8, schema: { type: string, maxLength: 400 } }
        - { name: citations, in: query, schema: { type: string }, description: "Up to 6, with semicolons between them" }
        - { name: docket, in: query, description: At most 64 bytes of UTF-8, schema: { type: string, maxLength: 64 } }
        - { name: court, in: query, description: At most 128 bytes of UTF-8, schema: { type: string, maxLength: 128 } }
        - { name: date, in: query, schema: { type: string }, description: "`2012-03-21`, or a year alone" }
        - { name: custom, in: query, schema: { type: string }, description: "Up to 4 fields of your own, as `Matter: 24-117; Client: Ortiz`" }
        - name: clear_details
          in: query
          schema: { type: boolean, default: false }
          description: Drop the details that the name had, even if the bytes are the same. Other bytes drop them anyway.
        - name: keep_details
          in: query
          schema: { type: boolean, default: false }
          description: Keep the details that a writer gave the name, although the bytes are others.
        - name: replace
          in: query
          schema: { type: boolean, default: true }
          description: If false, a name that is taken gives 409. Of two writers who add one name at once, so does one.
      requestBody: { $ref: "#/components/requestBodies/Bytes" }
      responses:
        "200": { $ref: "#/components/responses/Receipt" }
        default: { $ref: "#/components/responses/Problem" }
    delete:
      operationId: delete
      summary: Delete a document
      description: Needs a writer's profile. Writes are not private.
      parameters:
        - { $ref: "#/components/parameters/IfMatch" }
      responses:
        "200": { $ref: "#/components/responses/Receipt" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/move:
    post:
      operationId: move
      summary: Move a document, or all under a prefix, with their details and their history
      description: |
        Needs a writer's profile. Writes are not private. Each document is moved by one write, and a prefix is not begun if
        any of its new names is taken. After any other failure, repeat the request. `If-Match` holds for what is moved, and for what is replaced.
      parameters:
        - { name: name, in: query, required: true, schema: { type: string }, description: "A name, or a prefix that ends in `/`" }
        - { name: to, in: query, required: true, schema: { type: string }, description: "The new name or prefix" }
        - { name: to_collection, in: query, schema: { type: string }, description: "Without this or `to_everybody`, it stays in its collection" }
        - { name: to_everybody, in: query, schema: { type: boolean } }
        - { name: replace, in: query, schema: { type: boolean, default: false }, description: "Replace documents that have the new names" }
        - { $ref: "#/components/parameters/IfMatch" }
      responses:
        "200":
          description: The moves are acknowledged
          content:
            application/json:
              schema:
                type: object
                required: [snapshot, existed, moved]
                properties:
                  snapshot: { type: integer }
                  existed: { type: boolean }
                  moved: { type: integer, description: "How many documents. It is 0 if an earlier try had moved the whole prefix" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/retrievals:
    post:
      operationId: getSeveral
      summary: Retrieve several documents privately
      description: One retrieval for each name, repeats too, all started at once. Servers see how many.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [names]
              properties:
                names: { type: array, maxItems: 16, items: { type: string } }
      responses:
        "200":
          description: An outcome for each name, in order
          content:
            application/json:
              schema:
                type: object
                required: [documents]
                properties:
                  documents:
                    type: array
                    items:
                      oneOf:
                        - type: object
                          required: [name, snapshot, base64]
                          properties:
                            name: { type: string }
                            snapshot: { type: integer }
                            base64: { type: string, contentEncoding: base64 }
                        - $ref: "#/components/schemas/Problem"
                          required: [name]
                          properties: { name: { type: string } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/status:
    get:
      operationId: status
      summary: Ask every node for its state
      responses:
        "200":
          description: What they said just now
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Status" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/overview:
    get:
      operationId: overview
      summary: What the room already knows
      description: Sends nothing to the library, so it can be polled freely.
      responses:
        "200": { $ref: "#/components/responses/Overview" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/refresh:
    post:
      operationId: refresh
      summary: Bring the local catalog up to date now
      description: |
        The room also does so on a timer, about every five minutes, and after each of its own writes. `/v1/search` never
        answers from an older snapshot than a retrieval has used, than one of the room's writes, or than the page or another
        program with the same state folder had seen when the search began. For that the room refreshes within 5 s, and the
        search waits up to 10 s. Each reply says which snapshot it is from.
      responses:
        "200": { $ref: "#/components/responses/Overview" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/openapi.yaml:
    get:
      operationId: describe
      summary: This description
      responses:
        "200":
          description: This description
          content:
            application/yaml: {}
        default: { $ref: "#/components/responses/Problem" }
components:
  parameters:
    IfMatch:
      name: If-Match
      in: header
      schema: { type: string }
      description: The `ETag` of a GET or PUT of this name. If the name may have been written since, the write gives 412.
  requestBodies:
    Bytes:
      required: true
      description: At most the overview's `document_bytes`
      content:
        application/octet-stream: {}
  responses:
    TextPage:
      description: One page of results, best first
      content:
        application/json:
          schema:
            allOf:
              - { $ref: "#/paths/~1v1~1search/get/responses/200/content/application~1json/schema" }
              - type: object
                properties:
                  without_text: { type: integer, description: "How many documents are not searched in full, such as scans" }
                  left_out: { type: array, items: { type: string }, description: Words that the search had no room for }
    Problem:
      description: |
        | Status | `error` | Meaning |
        | --- | --- | --- |
        | 400 | `bad_input` | A parameter or a name is not valid |
        | 403 | `forbidden` | Wrong token, host or origin |
        | 403 | `not_authorised` | The profile may not do this |
        | 404 | `not_found` | No such document at the snapshot |
        | 412 | `changed` | The name may have been written since the `If-Match` |
        | 409 | `exists` | The name is taken, and `replace` was false |
        | 409 | `long` | The document lies in more slots than were fetched. See the parameter `long` |
        | 413 | `too_large` | Larger than the library takes |
        | 500 | `internal` | Anything else |
        | 502 | `verification` | The answer was wrong. Do not retry on this by yourself |
        | 502 | `loss` | The tenant has declared lost a snapshot that this device has seen. Tell the person, who goes on with `lanternfold accept-loss` |
        | 503 | `refused` | Too few servers, overload or the deadline. Safe to retry |
        | 503 | `no_catalog` | The first catalog has not arrived yet, or one as fresh as a search needs (see `/v1/refresh`). The room is fetching it |
        | 504 | `unknown_outcome` | A write may or may not have been applied |
      content:
        application/json:
          schema: { $ref: "#/components/schemas/Problem" }
    Receipt:
      description: Acknowledged. Every retrieval that starts from now on sees it.
      content:
        application/json:
          schema:
            type: object
            required: [snapshot, existed]
            properties:
              snapshot: { type: integer }
              existed: { type: boolean, description: Whether the name was in the library before }
              cautions:
                type: array
                description: Why a document that was stored may not serve its readers. Absent if there is no such reason.
                items:
                  type: object
                  required: [code, message]
                  properties:
                    code: { enum: [empty, cut_off, locked, damaged, no_pdf, scan, part_unread, too_many_pages, no_text, encoding, text_unread, text_too_long, text_has_no_name, withheld] }
                    message: { type: string }
    Overview:
      description: The local catalog, the profile's rights and the last status
      content:
        application/json:
          schema:
            type: object
            required: [catalog, download, refresh_problem, can_write, slot_bytes, document_bytes, test, status,
                       status_age_seconds]
            properties:
              catalog:
                type: [object, "null"]
                description: Null until the first one has arrived
                required: [snapshot, documents]
                properties: { snapshot: { type: integer }, documents: { type: integer } }
              download:
                type: [object, "null"]
                description: Null unless the whole catalog is being downloaded
                required: [parts_done, parts]
                properties: { parts_done: { type: integer }, parts: { type: integer } }
              refresh_problem:
                oneOf: [{ $ref: "#/components/schemas/Problem" }, { type: "null" }]
              can_write: { type: boolean }
              collections: { type: array, items: { type: string } }
              slot_bytes: { type: integer, description: The size of a slot }
              document_bytes: { type: integer, description: "The size of the largest document that may be stored" }
              test: { type: boolean, description: "A test library, whose shares may all belong to one operator" }
              status:
                oneOf: [{ $ref: "#/components/schemas/Status" }, { type: "null" }]
              status_age_seconds: { type: [integer, "null"] }
  schemas:
    Problem:
      type: object
      required: [error, message]
      properties:
        error:
          enum: [bad_input, forbidden, not_authorised, not_found, exists, changed, long, too_large, internal,
                 verification, loss, refused, no_catalog, unknown_outcome]
        message: { type: string }
    Status:
      type: object
      description: What `lanternfold status --json` prints, and three counts of shares
      required: [name, snapshot, spare_failures, shares, shares_needed, shares_up, nodes]
      properties:
        name: { type: string }
        snapshot: { type: integer, description: The newest that any server has }
        spare_failures: { type: integer, description: "How many more servers the library can lose. Below 0, retrievals and writes are refused" }
        shares: { type: integer }
        shares_needed: { type: integer }
        shares_up: { type: integer, description: Retrievals are refused while this is below shares_needed }
        nodes:
          type: array
          items:
            type: object
            required: [role, index, address, state]
            properties:
              role: { enum: [server, relay, librarian] }
              index: { type: integer, description: Among the nodes of its role }
              address: { type: string }
              state: { enum: [ready, starting, catching-up, blocked, no-pages, lying, down] }
              cell: { type: [integer, "null"], description: "0 for every server" }
              share: { type: [integer, "null"] }
              operator: { type: [string, "null"] }
              snapshot: { type: [integer, "null"] }
              behind: { type: integer, description: Snapshots behind the newest }
              missing_pieces: { type: integer }
              retrievals: { type: integer, description: Taken since the node started }
              trouble: { type: [string, "null"], description: What its operator should know }
              build: { type: [string, "null"], description: "Its release and commit, by its own account" }
              wire:
                type: [object, "null"]
                description: The wire versions that it speaks
                properties: { oldest: { type: integer }, newest: { type: integer } }
