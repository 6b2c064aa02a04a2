// The TypeScript half of a rally with `rust-peer`.

import { actor, ctx, foreign, grant, method, overlapping, type u32, type u64 } from "crankworks";

interface Ball {
  count: u64;
  strokes_left: u32;
  path: ("Rust" | { Script: { from: string | null } })[];
}

@foreign
export abstract class Bat {
  abstract hit(ball: Ball): Ball;
}

@actor
export class Racket {
  @method @grant("rust-peer") @overlapping async hit(ball: Ball): Promise<Ball> {
    const { caller } = ctx;
    ball.count += 1n;
    ball.path.push({ Script: { from: caller.kind === "actor" ? caller.type : null } });
    if (ball.strokes_left === 0) return ball;
    return ctx.actor(Bat, ctx.id).hit({ ...ball, strokes_left: ball.strokes_left - 1 });
  }
}
