/** The state of every node, as each one told it to a relay. Nothing here is signed but the heads. */

import { type Bytes, equal, hex } from "../protocol/bytes.ts";
import type { Status } from "../protocol/messages.ts";
import { printable } from "../protocol/refusal.ts";
import { isValidHead, type Node, type Roster } from "../protocol/roster.ts";
import type { LibraryStatus, NodeStatus } from "../types.ts";

export async function describe(roster: Roster, survey: { key: Bytes; status: Status }[]): Promise<LibraryStatus> {
  const statuses = new Map(survey.map(({ key, status }) => [hex(key), status]));
  const statusOf = ({ key }: Node) => statuses.get(hex(key));
  const servers = roster.cells.flatMap((cell) => cell.servers.map((node, share) => ({ node, cell: cell.id, share })));

  let snapshot = 0;
  const heads = [...servers.map(({ node }) => node), ...roster.librarians].flatMap(
    (node) => statusOf(node)?.head ?? [],
  );
  for (const head of heads.sort((a, b) => b.id.number - a.id.number)) {
    if (snapshot === 0 && (await isValidHead(roster, head))) snapshot = head.id.number;
  }

  const describeNode = (role: NodeStatus["role"], node: Node, index: number): NodeStatus => {
    const { state = "down" as const, applied = 0, missingPieces = 0, retrievals = 0, trouble } = statusOf(node) ?? {};
    // A relay holds no snapshot, and only reports the one it last saw.
    const behind = applied > 0 && role !== "relay" ? Math.max(0, snapshot - applied) : 0;
    const figures = { snapshot: applied || undefined, behind, missingPieces, retrievals };
    const build = printable(statusOf(node)?.build ?? "") || undefined;
    return { role, index, address: node.address, state, ...figures, build, trouble: trouble && printable(trouble) };
  };
  const heard = roster.relays.flatMap((relay, at) => (statusOf(relay) ? [{ at, liars: statusOf(relay)!.liars }] : []));
  const describeServer = ({ node, cell, share }: (typeof servers)[number], index: number): NodeStatus => {
    const server = { ...describeNode("server", node, index), cell, share, operator: roster.shares[share].operator };
    const accusers = heard.filter(({ liars }) => liars.some((liar) => equal(liar, node.key)));
    if (accusers.length === 0) return server;
    const accusation = `answers wrongly, according to ${accusers.map(({ at }) => `relay ${at}`).join(", ")}`;
    // Relays that use other cells cannot know. One relay's word is enough only if no other was heard.
    const judges = heard.filter((relay) => accusers.includes(relay) || isOwnCell(roster, relay.at, cell));
    const isLying = 2 * accusers.length > Math.max(judges.length, Math.min(heard.length, 2));
    const state = server.state !== "down" && isLying ? "lying" : server.state;
    return { ...server, state, trouble: [accusation, server.trouble].filter(Boolean).join("; ") };
  };

  const nodes = [
    ...servers.map(describeServer),
    ...roster.relays.map((node, index) => describeNode("relay", node, index)),
    ...roster.librarians.map((node, index) => describeNode("librarian", node, index)),
  ];
  const { servers: shares, silent } = roster.scheme;
  const readyIn = (cells: Roster["cells"]) => {
    const ready = nodes.filter(({ cell, state }) => state === "ready" && cells.some(({ id }) => id === cell));
    return new Set(ready.map(({ share }) => share)).size;
  };
  const sharesNeeded = shares - silent;
  const spareFailures = Math.min(...roster.cells.map((cell) => readyIn([cell]))) - sharesNeeded;
  const slices = roster.cells.map(({ slice }) => roster.cells.filter((cell) => cell.slice === slice));
  const sharesUp = Math.min(...slices.map(readyIn));
  return { name: roster.name, snapshot, spareFailures, shares, sharesNeeded, sharesUp, nodes };
}

/** Whether the relay at `position` uses that cell while all is well. Between them the relays cover each about twice. */
function isOwnCell({ cells, relays }: Roster, position: number, id: number): boolean {
  const { slice } = cells.find((cell) => cell.id === id)!;
  const replicas = cells.filter((cell) => cell.slice === slice).map((cell) => cell.id);
  const count = replicas.length;
  const first = Math.floor((position * count) / relays.length);
  return (replicas.indexOf(id) - first + count) % count < Math.max(2, Math.ceil((2 * count) / relays.length));
}
