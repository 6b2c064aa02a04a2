-- examples/smallbank, as tables and functions.
create table customer (id int primary key, savings bigint, checking bigint);
insert into customer select id, 10000, 10000 from generate_series(0, 99999) id;

create function send_payment(payer int, payee int, amount bigint) returns bool language plpgsql as $$
begin
  perform from customer where id in (payer, payee) order by id for update;
  update customer set checking = checking - amount where id = payer and checking >= amount;
  if not found then return false; end if;
  update customer set checking = checking + amount where id = payee;
  return true;
end $$;

create function amalgamate(payer int, payee int) returns void language plpgsql as $$
declare total bigint;
begin
  perform from customer where id in (payer, payee) order by id for update;
  select savings + checking into total from customer where id = payer;
  update customer set savings = 0, checking = 0 where id = payer;
  update customer set checking = checking + total where id = payee;
end $$;

vacuum analyze;
