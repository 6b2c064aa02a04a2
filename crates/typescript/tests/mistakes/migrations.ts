import { actor, type Migration, migrations, Table } from "crankworks";

type Card = { coins: number; isFrozen: boolean };
const up = (coins: number): Card => ({ coins, isFrozen: false });
const down = ({ coins }: Card): number => coins;

export const silent: Migration<number, Card> = { up, down }; // error: With `oldWrites: {}`

export const carrying: Migration<number, Card> = {
  up: (coins: number, replaced: Card | undefined) => ({ ...up(coins), ...replaced, coins }), // error: add `merge: (stored, written)
  down,
};

export const moving: Migration<number, Card> = { up, down, isMove: () => true }; // error: Delete `isMove`
export const dropping: Migration<number, Card> = { up, down, oldWrites: {}, mayDrop: () => true }; // error: add `allowRemoval: true`

@actor
export class Deck {
  @migrations({ up, down }) cards = new Table<string, Card>(); // error: With `oldWrites: {}`
}
