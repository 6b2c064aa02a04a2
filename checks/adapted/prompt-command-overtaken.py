import subprocess,sys,os,time,json,signal,http.client,threading,shutil,collections
crank,port=sys.argv[1],int(sys.argv[2]); d=f'/tmp/k-race-{port}'; shutil.rmtree(d,ignore_errors=True); os.makedirs(d)
p=subprocess.Popen([crank,'dev','--kernels','1','--dir',d+'/c','--port',str(port),'--key-window-ms','8000','--io-threads','3'],cwd=d,stdout=subprocess.DEVNULL,stderr=open(d+'/err','w'))
def req(c,m,path,b=None):
    c.request(m,path,b,{'content-type':'application/json'}); r=c.getresponse(); return r.status,r.read(),r.will_close
kids=[]
try:
    for _ in range(200):
        try:
            r=req(http.client.HTTPConnection('127.0.0.1',port),'POST','/v1/policy',b'{"heal_after_s":999}')
            if r[0]==200: break
        except Exception as e: r=e
        time.sleep(.2)
    print('up',str(r)[:100],flush=True)
    kids=sorted(int(x) for t in os.listdir(f'/proc/{p.pid}/task') for x in open(f'/proc/{p.pid}/task/{t}/children').read().split())
    import socket
    def raw(s,path,b):
        s.sendall(b'POST %s HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s'%(path,len(b),b)); return s.recv(1<<20)
    for i in range(3):
        s=socket.create_connection(('127.0.0.1',port+i)); s.setsockopt(6,1,1); n=collections.Counter()
        others=[k for j,k in enumerate(kids) if j!=i]
        for t in range(25):
            for k in others: os.kill(k,signal.SIGSTOP)
            tm=threading.Timer(.17,lambda:[os.kill(k,signal.SIGCONT) for k in others]); tm.start()
            a=raw(s,b'/v1/policy',b'{"heal_after_s":%d}'%(1000+t)); b=raw(s,b'/v1/policy',b'{"heal_after_s":%d}'%(2000+t)); tm.join()
            n[a[9:12],b[9:12]]+=1
            if b[9:12]!=b'200': last=b[-230:]; print(last) if n[a[9:12],b[9:12]]==1 else 0
        print(i,dict(n),flush=True)
    s=socket.create_connection(('127.0.0.1',port)); s.setsockopt(6,1,1); t=time.time(); n=0
    while time.time()-t<5:
        try: a=raw(s,b'/v1/actors/x/y/z',b'{"a":"%s"}'%(b'x'*20000))
        except OSError: a=b''
        n+=1
        if not a or b'connection: close' in a: print('closed after',n,time.time()-t,a[:15]); break
    else: print('stayed open',n,a[:15])
finally:
    for k in kids: os.kill(k,signal.SIGCONT)
    p.send_signal(signal.SIGINT); p.wait(); print(open(d+'/err').read()[-300:]); shutil.rmtree(d)
