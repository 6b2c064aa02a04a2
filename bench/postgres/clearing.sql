-- The trade of examples/clearing, as tables and a function. The firms are as rich as in its load.
create table account (id int primary key, cash bigint, credit bigint, frozen bool default false, check (cash >= -credit));
create table lot (firm int, symbol int, number bigserial, qty bigint, price bigint, primary key (firm, symbol, number));
create table house (fees bigint);
create table symbol (id int primary key, qty bigint, notional bigint);
create table trade (id bigserial primary key, buyer int, seller int, symbol int, qty bigint, price bigint);
insert into house values (0);
insert into account select id, 1000000000, 0 from generate_series(1, 200) id;
insert into symbol select id, 0, 0 from generate_series(1, 20) id;
insert into lot (firm, symbol, qty, price)
  select firm, symbol, 100000000, 0 from generate_series(1, 200) firm, generate_series(1, 20) symbol;

create function execute(b int, s int, y int, q bigint, p bigint) returns bool language plpgsql as $$
declare due bigint := q; oldest lot;
begin
  perform from account where id in (b, s) order by id for update;
  if b = s or exists (select from account where id in (b, s) and frozen) then return false; end if;
  update account set cash = cash - q * p - 3 where id = b;
  update account set cash = cash + q * p - 3 where id = s;
  while due > 0 loop
    select * into strict oldest from lot where firm = s and symbol = y order by number limit 1;
    if oldest.qty <= due then
      delete from lot where (firm, symbol, number) = (s, y, oldest.number);
    else
      update lot set qty = qty - due where (firm, symbol, number) = (s, y, oldest.number);
    end if;
    due := due - oldest.qty;
  end loop;
  insert into lot (firm, symbol, qty, price) values (b, y, q, p);
  insert into trade (buyer, seller, symbol, qty, price) values (b, s, y, q, p);
  update symbol set qty = qty + q, notional = notional + q * p where id = y;
  update house set fees = fees + 6;
  return true;
exception when check_violation or no_data_found then return false;
end $$;

vacuum analyze;
