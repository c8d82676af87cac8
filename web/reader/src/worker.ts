/** The worker that a page starts twice, once for each half. It is sent all that it needs, and fetches nothing. */

import { becomeHalf } from "./halves.ts";
import { IndexedDbStore } from "./indexed-db.ts";

self.onmessage = ({ data }) => becomeHalf(data, (state, library) => new IndexedDbStore(`${state} ${library}`));
