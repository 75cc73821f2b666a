# threads.py ROOT_PID SECONDS NODE_PIDS
import sys,os,time,re,collections
root=int(sys.argv[1]); secs=float(sys.argv[2]); pids=[root]+[int(x) for x in sys.argv[3:]]
def snap():
    r={}
    for p in pids:
        for t in os.listdir(f'/proc/{p}/task'):
            try: b=f'/proc/{p}/task/{t}/'; s=open(b+'schedstat').read().split(); r[p,t]=(open(b+'comm').read().strip(),int(s[0]),int(s[2]),int(s[1]))
            except OSError: pass
    return r,[int(x) for x in open('/sys/block/vda/stat').read().split()],[int(x) for x in open('/proc/stat').readline().split()[1:]]
a,d0,c0=snap(); time.sleep(secs); b,d1,c1=snap(); g=collections.defaultdict(lambda:[0,0,0])
for k,v in b.items():
    o=a.get(k,(0,0,0,0)); n=v[0]
    n=('gen' if k[0]==root else 'jit' if 'Compiler' in n else 'loop' if re.fullmatch(r'node-\d+-\d+-\d+',n) else 'write' if 'write' in n else 'iou' if 'iou' in n else 'other')
    for i in range(3): g[n][i]+=v[i+1]-o[i+1]
print(' '.join('%s=%.2f/%dk/w%.2f'%(n,v[0]/1e9/secs,v[1]/secs/1e3,v[2]/1e9/secs) for n,v in sorted(g.items())),'wr=%d disc=%d fl=%d'%tuple((d1[i]-d0[i])/secs for i in(4,11,15)),'discms=%d'%((d1[14]-d0[14])/secs),'all=%.1f steal=%.2f'%(sum(c1[i]-c0[i] for i in(0,1,2,5,6))/100/secs,(c1[7]-c0[7])/100/secs))
