"""Rosters under changing root keys, and whether a reader that holds one takes another."""

from primitives import Identity, listed, uint

ERA = 1_000_000


def cases(library, roster):
    """`roster(signer, charters, version, is_draft)` signs one. Each case has a flaw of its own, or none."""
    first, second, third, thief = (Identity(f"root {name}") for name in ["1", "2", "3", "of a thief"])
    old, new = ([Identity(f"{age} recovery key {at}") for at in range(3)] for age in ["old", "new"])

    def then(chain, root, recovery, signers, at=None):
        charter = root.public + uint(3 if chain else 0) + listed(key.public for key in recovery) + uint(2)
        statement = library.public + uint(len(chain) if at is None else at) + charter
        return [*chain, charter + listed(uint(i) + key.sign("lanternfold charter 1", statement) for i, key in signers)]

    def by(keys, *positions):
        return [(at, keys[at]) for at in positions]

    def signed(root, chain, version, is_draft=False):
        return roster(root, listed(chain), version, is_draft)

    def case(about, held, offered, is_taken):
        return {"about": about, "held": held, "offered": offered, "is_taken": is_taken}

    one = then([], first, old, [(0, library)])
    two = then(one, second, new, by(old, 0, 2))
    three = then(two, third, new, by(new, 1, 2))
    rival = then(one, thief, old, by(old, 0, 1))
    begun, replaced = signed(first, one, 3), signed(second, two, ERA + 1)

    def forged(about, signers, at=None):
        return case(about, begun, signed(thief, then(one, thief, old, signers, at), ERA + 1), False)

    return [
        case("a later roster of the same root key", begun, signed(first, one, 4), True),
        case("a draft", begun, signed(first, one, 4, is_draft=True), False),
        case("the next root key's, after a thief's highest", signed(first, one, ERA - 1), replaced, True),
        case("two changes at once", begun, signed(third, three, 2 * ERA + 1), True),
        case("a version beyond its root key's", begun, signed(first, one, ERA + 2), False),
        case("the old root key's highest, after the change", replaced, signed(first, one, ERA - 1), False),
        case("the new chain under the old root key's signature", replaced, signed(first, two, ERA + 2), False),
        case("no chain, under the library's own key", begun, signed(library, [], 4), False),
        case("a first charter that the root key signed", begun, signed(thief, then([], thief, old, [(0, first)]), 4), False),
        forged("a charter that the root key signed", [(0, first), (1, first)]),
        forged("one recovery key", by(old, 0)),
        forged("one recovery key twice", by(old, 0, 0)),
        forged("signatures for another place in the chain", by(old, 0, 1), at=2),
        case("another root key for the same era", replaced, signed(thief, then(one, thief, new, by(old, 0, 1)), ERA + 2), False),
        case(
            "a longer chain from recovery keys that were replaced",
            replaced,
            signed(thief, then(rival, thief, old, by(old, 0, 1)), 2 * ERA + 1),
            False,
        ),
        case(
            "the era after one that had two charters",
            signed(thief, then(one, thief, new, by(old, 0, 1)), ERA + 1),
            signed(third, three, 2 * ERA + 1),
            True,
        ),
    ]
