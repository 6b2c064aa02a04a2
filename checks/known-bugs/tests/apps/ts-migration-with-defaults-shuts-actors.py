"""Once a TypeScript app is built again, each actor that still has its old shape answers 503 `migration_failed`.

Takes: the changelog's own step, to build and deploy anew. A migration takes its defaults from `new Wallet()`, in which another field
begins as `new Date()`. That date is overwritten at once, so 96095e44 gives the right result. The build and the deploy say nothing.
Promise: programs that follow the guide keep working.
Cause: `migrate` in sdk/runtime/crank.ts now throws if the time was read at all.
Control: that field begins as "".
"""

from kit import Live, built, end

FIRST = """
@actor export class NAME {
  opened = OPENED;
  cash = 0;
  @method add(): number { return ++this.cash; }
}
"""
SECOND = """
const toNAME: Migration<{ opened: string; cash: number }, { opened: string; cash: number; limit: number }> = {
  up: (before) => ({ ...new NAME(), ...before }),
  down: ({ opened, cash }) => ({ opened, cash }),
  oldWrites: { merge: (stored, written) => ({ ...stored, ...written }) },
};
""" + FIRST.replace("@actor", "@actor @migrations(toNAME)").replace("= 0;", "= 0; limit = 100;")


def version(actor: str) -> str:
    source = 'import { actor, method, type Migration, migrations } from "crankworks";'
    for name, opened in ("Purse", '""'), ("Wallet", "new Date().toISOString()"):
        source += actor.replace("NAME", name).replace("OPENED", opened)
    return built("wallets", source, "typescript")


cluster = Live("ts-migration-defaults", version(FIRST), nodes=1)
assert cluster.must("purse/a/add") == cluster.must("wallet/a/add") == 1
cluster.deploy(version(SECOND))
assert cluster.must("purse/a/add") == 2
status, body = cluster.call("wallet/a/add")
end(int(status != 200), f"the wallet answers {status} {body.get('detail', '')}")
