// Counters. Run `crank dev`, and then:
//
//     curl -d 5 localhost:7401/v1/actors/counter/visits/add
//     curl localhost:7401/v1/actors/counter/visits/count

import { actor, method, type u64, view } from "crankworks";

/** Each id, such as `counter/visits`, has one of these to itself. */
@actor
export class Counter {
  total: u64 = 0n;

  /** Adds to the count, and answers with the sum. */
  @method add(amount: u64): u64 {
    this.total += amount;
    return this.total;
  }

  /** The count so far. */
  @view count(): u64 {
    return this.total;
  }
}
