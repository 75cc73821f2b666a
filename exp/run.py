#!/usr/bin/env python3
"""run.py N variant...: runs the next N variants (0: all)."""
import json,os,subprocess,sys,threading,time,glob,collections,re
n=int(sys.argv[1]); V=sys.argv[2:]
if n:
    c=int(open('/tmp/counter').read()) if os.path.exists('/tmp/counter') else 0
    open('/tmp/counter','w').write(str(c+n)); V=V[c:c+n]
for v in V:
    t=v.split(); w=json.load(open('workloads/'+t[0]+'.json'))
    j=[];a=[];env=dict(os.environ,TIDEMARK_AUTO_BUILD='false'); threads=prof=secs=False
    for x in t[1:]:
        if x=='shm': a+=['--directory','/dev/shm']
        elif x=='ZGC': j+=['-XX:-UseG1GC','-XX:-UseSerialGC','-XX:+UseZGC']
        elif x=='th': threads=True
        elif x=='pr': j+=['-Dx.probe=15','-Xlog:gc:file=/tmp/gc.%p:uptime']
        elif x=='secs': secs=True
        elif x=='perf': prof=True
        elif x=='q':
            w['duration_s']=24; w['warmup_s']=14
            if len(w['rate'])>1: w['rate'][1]['at_s']=2
            for f in w.get('faults',[]): f['at_s']=8
        elif x[:2]=='R=': w['rate'][-1]['records_per_s']=int(x[2:])
        elif x[:2]=='N=': w['readers'][0]['count']=int(x[2:])
        elif x[:2]=='T=': w['duration_s']=int(x[2:])
        elif x[:2]=='C=': w['disk']['capacity_bytes']=int(x[2:])<<30
        elif x[:2]=='E=': k,u=x[2:].split(':'); env[k]=u
        elif x[:2]=='x.': j.append('-D'+x)
        elif x[:2]=='--': a+=x.split('=')
        elif x[0]=='-': j.append(x)
        else: a+=['--set',x]
    json.dump(w,open('/tmp/w.json','w')); env['TIDEMARK_JAVA_OPTIONS']=' '.join(j)
    def snap():
        d={}
        for pid in subprocess.getoutput("pgrep -f 'cli.Main (server|bench)'").split():
            for f in glob.glob(f'/proc/{pid}/task/*/stat'):
                try: s=open(f).read(); x=s[s.rindex(')')+2:].split(); d[f]=(s[s.index('(')+1:s.rindex(')')],int(x[11]),int(x[12]),int(re.search(r'\nvoluntary_ctxt_switches:\s+(\d+)',open(f[:-4]+'status').read())[1]))
                except Exception: pass
        return d
    def mon():
        time.sleep(w['duration_s']-2); a=snap()
        if prof: os.system("perf record -F 999 -o /tmp/perf.data -p $(pgrep -d, -f 'cli.Main serve[r]') -- sleep 4 >/dev/null 2>&1")
        else: time.sleep(4)
        b=snap(); c=collections.Counter(); k=collections.Counter(); z=collections.Counter()
        for f,(n,u,s,sw) in b.items():
            _,u0,s0,w0=a.get(f,(0,0,0,0)); n=n if re.match(r'node-\d-1-',n) else re.sub(r'[-#\d]','',n)[:9]; c[n]+=u-u0+s-s0; k[n]+=s-s0; z[n]+=sw-w0
        print('  ',' '.join(f'{n.replace("node-","")}:{v//4}({k[n]//4},{z[n]/4000:.1f}k)' for n,v in c.most_common(15)))
    if threads or prof: threading.Thread(target=mon).start()
    p=subprocess.run(['bin/tidemark','bench','--workload','/tmp/w.json','--timeout','15s','--latency-file','/tmp/l.json']+a,env=env,capture_output=True,text=True)
    try:
        r=json.loads(p.stdout.strip().split('\n')[-1]); f=lambda d:'/'.join(str(d[k]) for k in('p50','p99','p999','max')) if d else '-'
        print(v,'|',r['achieved_rate'],'ack',f(r['ack_ms']),'rd',' '.join(f(g['append_to_read_ms']) for g in r['reader_groups'].values()),'sd',r['send_delay_ms']['p99'],'cpu/M',r.get('server_cpu_s_per_million'),'lg',r['loadgen_cpu_cores'],'el',r['elections'],r['result'],flush=True)
        if secs: print('   p99/s',' '.join('%.0f'%(json.loads(l)['ack_ms'] or {'p99':-1})['p99'] for l in list(open('/tmp/l.json'))[w['warmup_s']:]))
        H=collections.defaultdict(collections.Counter)
        for fn in glob.glob('/tmp/probe.*'):
            for l in open(fn):
                l=l.split()
                for x in l[1:]: i,c=x.split(':'); H[l[0]][int(i)]+=int(c)
            os.remove(fn)
        def q(h,p):
            r=sum(h.values())*p
            for i in sorted(h):
                r-=h[i]
                if r<=0: return i/100
        outs=sorted((k for k in H if k[:4]=='out-'),key=lambda k:-sum(i*c for i,c in H[k].items()))[:3]
        if H: print('  ',' '.join(f'{k}:{sum(H[k].values())//8}/s,{q(H[k],.5)}/{q(H[k],.99)}' for k in 'wait rtt srv commit flush write sync outc'.split()+outs))
        g=sorted(([float(x) for x in re.findall(r'Pause.* ([0-9.]+)ms',''.join(l for l in open(fn) if float(l[1:l.index('s')])>14))] for fn in glob.glob('/tmp/gc.*')),key=lambda x:-sum(x)); os.system('rm -f /tmp/gc.*')
        if g: print('   gc',[(len(x),round(sum(x)/max(1,len(x)),1)) for x in g[:3]])
    except Exception as e: print(v,'FAIL',e,(p.stdout+p.stderr)[-300:])
